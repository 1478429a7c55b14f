# A machine's stale SEG-Y file overwrote the submitter's geometry

**Found by.** A check of a fix.

**Showed.** A machine had an old copy of an output. The job put that copy's headers in the submitter's file, with status 0.

**Cause.** The headers came from whatever lay at that path on the writing machine. Only inputs are compared with the submitter's.

**Fix.** Unless the job has read the file, they come from the submitter. For that it now also lends SEG-Y files in or below `--output`, and those that are bound to outputs.

**Cost.** Whoever holds the job's keys can now read those files, which they could already replace. Each trace's header is a request to the submitter.

**Wrong guesses.** Letting the publisher put the headers on would lend nothing. But the file would then lack the hash that the job recorded, and differ from what the job reads back.

**Test.** `test_a_segy_output_keeps_the_headers_of_the_submitters_file` in `tests/files/test_writing_what_is_lent.py`.
