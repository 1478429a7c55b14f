# A power or a shift of an `i32` did not widen

**Showed.** With `k` an `i32` and `param p = 2`, `k^p` wrapped at 32 bits, though `k * p` did not. So did `k << bits`.

**Cause.** Both took the type of their left side.

**Fix.** The left side becomes an `int` if that is the type in which the two meet.

**Cost.** None.

**Test.** `tests/language/scalars/powers_and_shifts_widen.tsl`.

**Found by** the independent review of 7604032.
