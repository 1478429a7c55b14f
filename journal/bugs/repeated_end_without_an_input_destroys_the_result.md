# A finished job that repeated its end without an input left an earlier result

**Showed.** One last output and one input were removed. The same command resumed at iteration 112, overwrote `model.npy` with iteration 117's, and failed at the input.

**Cause.** [The first fix](rerun_without_an_input_destroys_the_result.md) let the end be repeated, since nothing says whether it needs the input.

**Fix.** An output notes whether the job wrote it more than once. If such a one stands and was last written after the last save, the command is refused while an input is missing.

**Cost.** A field in checkpoints and in `summary.json`. If the end does not need the input, the user must add `--accept-older`.

**Test.** `test_nor_does_one_that_repeats_only_the_end` in `tests/launch/test_reruns.py`, and the test after it.

**Found by** a tester of the fix of reruns without an input.
