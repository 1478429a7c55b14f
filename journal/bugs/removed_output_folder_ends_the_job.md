# Taking a folder of outputs away ended the job

**Showed** The next write there failed with "other workers have taken over", and a job without checkpoints was lost.

**Cause** The fence went with the folder, and a writer put up its fence only once.

**Fix** Such a job claims the directory again, as it did at first; the end of the job still refuses it. A job that is saved recovers instead. Letting it claim again too
was tried, and made machines that had been given up leave fences behind.

**Cost** One more `open` for each write.

**Test** `tests/files/test_deliveries.py`, `test_a_folder_of_outputs_may_be_taken_away_during_the_run`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
