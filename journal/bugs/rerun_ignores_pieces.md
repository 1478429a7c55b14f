# A finished job ignored a change of `--pieces`

**Showed.** A job had left `u.h5` in pieces. The command without `--pieces` ended with 0 and wrote no `u.npy`; the other way round, no `u.h5`.

**Cause.** A job that needs no more work shows its log, and that did not compare the option.

**Fix.** Such a command is refused, and names the option. One that repeats the job's end obeys it, as before.

**Cost.** None.

**Test.** `test_a_finished_job_does_not_ignore_a_change_of_pieces` in `tests/launch/test_reruns.py`.

**Found by** a tester of the fix of reruns without an input.
