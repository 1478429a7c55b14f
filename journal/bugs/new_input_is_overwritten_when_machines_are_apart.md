# A new input was overwritten when the machines shared no directory

**Showed.** A `model.npy` that was put in place during a run without checkpoints was replaced by the output, and no copy was kept.

**Cause.** The input's stamp was taken on the first machine, which lacked the file, and was passed on only if the stage was shared.

**Fix.** The stamp is the submitter's, if it lends the file or has another copy, and is always passed on.

**Cost.** A question to the submitter for each such reading.

**Test.** `test_a_new_input_on_the_submitter_is_kept_by_a_run_that_replaces_the_old` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
