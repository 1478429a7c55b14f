# A job without `--job` that failed early deleted the original of an input

**Showed.** A job updated `model.npy` in place and ended with 1 at its fourth iteration, for a missing file. The hidden original, the only copy of the starting model, was removed without a word.

**Cause.** A job that had failed before any save was taken to have nothing worth keeping, and all its hidden files went with its directory.

**Fix.** Such a job is kept whole if it has any original. The command says how to resume it, and the resumed job reads the original.

**Cost.** Its directory stays until the user removes it.

**Test.** `tests/launch/test_directory.py`: `test_and_the_original_of_an_input_that_it_has_replaced`.

**Found by** a tester of the operator's tools.
