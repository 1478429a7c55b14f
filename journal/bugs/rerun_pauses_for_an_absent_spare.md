# A finished job that had lost its output paused for an absent spare

**Showed.** Under `--machines`, on the default scratch, the command was given again with one spare away. It paused for a checkpoint that the job had cleared.

**Cause.** [The machines are now asked](finished_job_disowns_its_last_checkpoint.md) for it, and a finished job's consent to go without counted only when none was missing.

**Fix.** If the command names no scratch, and the job has its inputs and no pieces, it consents to give up any iteration, once the absent have had time to come.

**Cost.** Up to a minute's wait. A checkpoint that only absent nodes have, on a scratch of their own choice, is computed again.

**Test.** `test_but_no_absent_spare_is_waited_for_if_it_is_gone` in `tests/launch/test_reruns.py`.

**Found by** a tester of the fix of copied stripes.
