# A named scale widened a generic function of `f32` arrays

**Showed.** After the fix of `generic_type_follows_the_first_array`, `fn relax<R, T>(b: [R] T, weight: T)` with an `f32` array and a `param` ran in `f64`, and was
refused if it passed its arrays to an `inout` `f32`. The library's solvers were not affected.

**Cause.** Single values met the arrays on equal terms.

**Fix.** Arrays of floats decide among themselves, and a value is converted to their type, as any argument is.

**Cost.** None. A named `int` still widens an `i32` array, since it could not be narrowed without wrapping.

**Test.** `tests/language/functions/a_value_does_not_widen_arrays.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
