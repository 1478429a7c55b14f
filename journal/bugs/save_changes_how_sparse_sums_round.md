# A save changed how sparse sums round

**Showed.** A job that adds to a sparse array gave other bits with checkpoints than without, and in each run.

**Cause.** A guess at a save reads the array, which sorts in its waiting updates, and the moment of that decided how they were grouped.

**Fix.** The moment no longer matters: see [storage_changes_what_plus_equals_gives](storage_changes_what_plus_equals_gives.md).

**Cost.** As there.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_no_bit_depends_on_when_updates_are_sorted_in`.

**Found by** the independent review of 7604032.
