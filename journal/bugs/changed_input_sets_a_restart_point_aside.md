# A changed input set a restart point aside

**Found by.** A review.

**Showed.** With a changed input or library, or a damaged point, a job on one machine started from the beginning and overwrote its outputs. The point was only renamed, but its lines and files were gone.

**Cause.** We had kept that because 0.2.0 documents it.

**Fix.** The command is refused, as on many machines, and names the folder to remove.

**Cost.** A script that relied on the new start must remove `restart.point`.

**Test.** `test_a_point_that_does_not_fit_is_refused_and_kept` in `tests/launch/test_restart_points.py`.
