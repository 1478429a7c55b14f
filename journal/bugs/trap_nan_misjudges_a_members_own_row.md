# `--trap-nan` misjudged a member's own row

**Found by.** A check of a fix.

**Showed.** `T[s, i] += sqrt(T[s, i])` passed, and a guarded `log` was trapped. No release had this.

**Cause.** The [fix for totals](trap_nan_misses_updates_after_an_each.md) took every array that members change for a total, though a member may read its own row.

**Fix.** Only arrays that members combine into are totals.

**Cost.** None.

**Test.** `tests/runtime/test_nan_traps.py`.
