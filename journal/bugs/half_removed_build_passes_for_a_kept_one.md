# A half-removed build passed for a kept one

**Found by.** A search of 074b70fd's stored jobs.

**Showed.** After a kill during the removal of a build, no job kept that build again, and an upgrade then refused such jobs.

**Cause.** It was removed in place, and any folder of its name counted as a copy.

**Fix.** It is renamed first. And a folder without the program, as 0.2.0 may leave, is replaced.

**Cost.** None.

**Test.** `test_half_a_build_is_replaced` in `tests/launch/test_kept_builds.py`.
