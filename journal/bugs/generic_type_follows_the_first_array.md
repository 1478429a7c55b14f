# A generic type followed the first array

**Showed.** `fn residual<R, T>(d: [R] T, m: [R] T)` rounded an `f64` `m` to `f32` if `d` was `f32`.

**Cause.** The first array decided `T` outright, and the others were converted.

**Fix.** All arguments meet, as in a sum; only an `inout` array decides outright. An array that is converted for a parameter also keeps its border and
`sparse` now, as the manual says.

**Cost.** The narrower array is copied. For single values, see `named_scale_widens_a_generic_function.md`.

**Test.** `tests/language/functions/types_meet.tsl`.

**Found by** the independent review of 7604032.
