# A build for usual settings let a region wrap

**Showed.** `print (0..10) at d` gave negative indices with `--set d=9223372036854775807`, but only after a run with `d=5`.

**Cause.** The check is left out if the settings make it needless, and the cache did not know that the program depended on them.

**Fix.** A vast setting fixes the settings, as it does for other checks of this kind. Only a written width counts as one that shrinks.

**Cost.** A build for each vast setting.

**Test.** `tests/compiler/test_reads.py`: `test_a_build_for_usual_settings_does_not_spare_a_region_its_check`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
