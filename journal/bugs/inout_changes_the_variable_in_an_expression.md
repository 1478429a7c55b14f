# `inout` changed the variable in an expression

**Showed.** `bump(k + 0)` and `bump(int(k))` changed `k`.

**Cause.** The argument was tested after it had been simplified.

**Fix.** `name_of_place` tests what was written.

**Cost.** Those calls are refused as `bad-inout`.

**Test.** `tests/diagnostics/places.tsl`.

**Found by** the independent review of 7604032.
