# A refused retry deleted published results

**Found by.** A check of a fix.

**Showed.** A failed job's command removed the files of its unsaved iterations, and then could not make them again.

**Cause.** [A fix](mended_input_leaves_files_of_the_bad_one.md) took those writes back in every job with inputs, before it knew that the job could go on.

**Fix.** At first that fix was undone, which left [jobs with tunables](refused_retry_with_a_tunable_deletes_results.md). Now [no file goes until the job has got past it](../one-history.md#the-files-of-a-failed-job).

**Cost.** See there.

**Test.** In `tests/launch/test_mending.py`: `test_files_stay_until_a_retry_gets_past_them`.
