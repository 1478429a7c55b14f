# A finished job, run again without an input, overwrote its result with an early one

**Showed.** The user removed a finished job's snapshots and one of its inputs, and gave the command again. The job ran from the start, overwrote `model.npy` with an early model, and failed at the input.

**Cause.** A missing input counts as unchanged, which is right only if the job will not read it again. And a finished job had consent to go back to any checkpoint, since it could compute all the rest again.

**Fix.** If an input is missing, a job whose outputs stand only shows its log, one that would have to run from the start is refused, and one that repeats its end has no such consent.

**Cost.** A job whose inputs only its machines see is treated so too. Nothing says when an input was read, so if a last output is lost as well, the end is repeated [only if that can spoil nothing](repeated_end_without_an_input_destroys_the_result.md).

**Test.** `test_a_rerun_that_lacks_an_input_spoils_no_result` in `tests/launch/test_reruns.py`.

**Found by** a tester of the operator's tools.
