# A recovery takes longer for each input that the job has read

**Showed.** About 10 µs for each, so a second after 100,000 files. After 500 files, the new rank 0 read 269 KB, for 14 KB after one.

**Cause.** No such input is opened again, but their list is. Rank 0 reads it from the checkpoint and from the job's directory, compares the two, and sends the result to every worker and to the submitter.

**Not yet fixed.** The list could be kept in pages with a hash each, as the list of writes is, and loaded only when the job next opens a file. But the comparison is what refuses a checkpoint that was made from a changed input, and it must come before anything is printed.

The checkpoint now has such pages, so a save stores only what is new. We traced what loading them late would take, and did not build it. The first save after a recovery writes every page again, so they would also have to pass from one checkpoint to the next unread.
And the list in the job's directory has two writers and no order, so no hash of it can be compared with the pages'. That would put a guard against wrong answers at risk, to save a second for each 100,000 files.

**Test.** `test_inputs_that_the_job_has_done_with_add_nothing_to_a_recovery` in `tests/faults/test_cost_of_recovery.py`, which is expected to fail.
