# An `inout` element with two names lost a store

**Showed.** `both(x[0], x[0])`, and `f(x[0])` where `f` also changes `x`, lost one of the stores.

**Cause.** Overlap was not looked for in elements, nor between values and arrays.

**Fix.** Equal subscripts overlap, and an `inout` element of an array that the call changes is refused, also in a recursive call. Subscripts that are equal only at run time, as
in `swap(v[i], v[j])`, are in `inouts_that_meet_at_run_time_lose_a_store.md`.

**Cost.** Those calls are refused as `bad-inout`.

**Test.** `tests/diagnostics/places.tsl`.

**Found by** the independent review of 7604032.
