# A new job took an abandoned job's half-updated input without a word, if that was bound or linked

**Showed.** A job that updates `model.npy` in place failed, and the user started afresh. If the model was given by `--bind`, or was a symbolic link, the new job did not say that an original was there.

**Cause.** Only the input directory itself was searched, but an original lies beside the file that a path leads to.

**Fix.** Every directory that the program is known to read in is searched (`known_input_places`). One that only a computed name leads to is not known when the job starts.

**Cost.** Those directories are listed once.

**Test.** `tests/files/test_changed_files.py`: `test_a_new_job_is_told_where_an_abandoned_one_left_the_originals`.

**Found by** a tester of the operator's tools.
