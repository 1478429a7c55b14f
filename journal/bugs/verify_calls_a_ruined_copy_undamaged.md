# `verify` called a ruined copy undamaged

**Showed.** A copy that was emptied gave "0 damaged".

**Cause.** Only tiles under a readable superblock were counted.

**Fix.** The tiles of a copy that lacks the recorded checkpoint's superblock count as damaged, unless two later checkpoints have taken its place.

**Cost.** None.

**Test.** `test_verify_calls_an_emptied_copy_damaged` in `tests/faults/test_damage.py`.

**Found by** the independent review of 7604032.
