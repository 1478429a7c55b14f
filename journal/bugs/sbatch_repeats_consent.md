# The sbatch script gave up a checkpoint unasked, in any later allocation

**Showed.** A job was submitted with `--accept-older`, ran, and was requeued without warning onto other machines. It gave up its latest save, which the earlier machines still had.

**Cause.** Slurm runs the script again with the same arguments, so an option that "acts once" acted in every allocation.

**Fix.** The script leaves the option out once `SLURM_RESTART_COUNT` is not 0.

**Cost.** A job that is requeued before the option has acted pauses, and must be submitted again.

**Test.** `test_consent_is_not_repeated_in_later_allocations` in `tests/launch/test_sbatch.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
