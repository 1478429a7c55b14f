# A command on another machine ended with status 0, and had no outputs

**Showed.** The submitter shared the output directory with the machines, and died. The same command attached from a machine that had its own directory at that path. The job finished with status 0, and nothing was there.

**Cause.** Rank 0 asked once in each epoch whether the submitter sees a directory, and the new keeper trusted all that was written after the first save that it heard of.

**Fix.** Each keeper gives its addresses under a new name (`Recipient::life`), which reaches rank 0 before any later save. Rank 0 then asks again, and sends its files if the answer is no.
Earlier outputs are checked at the end as before. So are [those of a job without checkpoints](unsaved_job_takes_an_old_file_for_its_output.md).

**Cost.** One question for each directory and keeper, a few bytes in each heartbeat, and one more heartbeat when a new keeper attaches. The directory that is no longer shared keeps an empty fence.

**Test.** `test_they_follow_one_that_does_not_share_the_directory_as_the_last_did` in `tests/files/test_deliveries.py`, and the next.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
