# Open: some loops are not saved within `--save-period`

**Showed.** A loop of slow `extern` calls that touches no array is never saved, however long it takes. The answer is right.

**Cause.** The runtime can save only at an offer, and the compiler makes none in:

- a plain loop that touches no array, which is one kernel;
- a private loop whose indices make their own trips;
- a plain loop of the library's, while a reduction is under way around it;
- any inner loop before its trip's last use of a tunable, since a change could then not mend a failure in that trip.

**Not yet fixed, and not tried.** [Interim saves](../interim-saves.md) let timing decide a save, so what is left is in the compiler. For the first case, `is_scalar_code` could refuse a loop that calls an `extern`, outside any parallel statement.
That must not make it a counted loop, or a million quick calls would wait for 20,000 saves. Writing `iterate` on the loop avoids the bug.

**Test.** `test_it_holds_in_such_a_loop_without_arrays_too` in `tests/faults/test_members_trips.py`, expected to fail.

**Found by** the test of [another fix](save_period_misses_a_slow_extern.md); the other three are from [the design's own list](../long-iterations.md).
