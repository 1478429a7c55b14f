# An `inout` default could change an argument that is not `inout`

**Showed.** With `fn f(x: [R] f64, inout work: [R] f64 = x) { work += 1 }`, the call `f(model)` changed `model`.

**Cause.** A default is bound where `x` still stands for the caller's own array, which is a `var`.

**Fix.** Such a call is refused with `bad-inout`.

**Cost.** None.

**Test.** `tests/diagnostics/inout_defaults.tsl`.

**Found by** reading, while fixing [resident_array_default_is_a_copy](resident_array_default_is_a_copy.md).
