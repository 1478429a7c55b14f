# Resuming without one of three disks damaged the checkpoint

**Showed.** A job saved on `--scratch` A, B and C, and was resumed on A and C. Every copy was called damaged, and still was with all three. So it was once moved disks had been given in the wrong order.

**Cause.** A copy's files have one name on all disks. So [the link to B was turned](copied_scratch_deletes_the_originals_stripes.md) to C, whose stripes are others. It then led to one of the node's disks, and was never turned again.

**Fix.** No link is turned to a disk on which the copy was written. A link that has been turned is marked, and follows the order of the disks at each start.

**Cost.** None.

**Test.** `test_a_job_on_three_disks_outlasts_other_lists_of_them` in `tests/launch/test_reruns.py`.

**Found by** a tester of the fix of copied stripes.
