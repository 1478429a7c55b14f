# In a resident job a default was converted too late, or hidden by an index

**Showed.** With `fn f(a: [R] f64 = counts, t: f64 = bump())`, where `counts` holds `i32` and has a border and `bump` changes it, `job.f()` saw the new values, and a call in the program the old.
With `fn f(x: [R] f64 border 4 = x, a: [R] f64 = x, k: f64 = sum[x in R](a))` it summed the indices. Both were right before [defaults were passed themselves](resident_array_default_is_a_copy.md).

**Cause.** The driver left the conversion to its call, which follows all the defaults. And it gave the index `x` the same new name as the parameter.

**Fix.** If a default may hold a call, an array that is converted is copied in its turn, and the copy is passed. The index gets a name of its own.

**Cost.** A copy in such calls, also where the parameter names the border that its default has. [One case](resident_default_changed_by_a_later_one.md) of that is open.

**Test.** `tests/python/test_exact_results.py`: `test_a_default_is_converted_before_a_later_one_changes_it`, `test_an_index_may_be_named_like_a_parameter_that_is_a_default`.

**Found by** a tester of the fix of [resident_index_hides_a_default](resident_index_hides_a_default.md).
