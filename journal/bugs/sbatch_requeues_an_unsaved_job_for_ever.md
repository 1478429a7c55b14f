# `tessel.sbatch` requeued a job that saves nothing for ever

**Showed.** Each allocation began at iteration 0.

**Cause.** Any status 75 after the warning was requeued.

**Fix.** A job without checkpoints is not stopped. Another is requeued only if this allocation saved a new iteration.

**Cost.** Two calls of `tessel status`.

**Test.** In `tests/launch`, test_sbatch.py: the first two.

**Found by** the independent review of 7604032.
