# A refused retry deleted published results

**Found by.** A check of a fix.

**Showed.** A failed job's command removed the files of its unsaved iterations, and then could not make them again.

**Cause.** [A fix](mended_input_leaves_files_of_the_bad_one.md) took those writes back in every job with inputs, before it knew that the job could go on.

**Fix.** That fix is undone. A job with tunables still takes them back at once, as its manual says, and so can lose them if their inputs or its checkpoint have gone.

**Cost.** Files of a bad input stay, and are named.

**Test.** In `tests/launch/test_mending.py`: `test_a_retry_that_cannot_go_on_takes_no_file_back`, whose case with a tunable is expected to fail.
