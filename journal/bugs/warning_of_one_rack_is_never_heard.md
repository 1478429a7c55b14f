# The warning that one rack had both copies was never heard

**Showed.** A job lost a rack while its submitter was away, and ended before it was back.

**Cause.** The warning waited for a client only in the coordinator's memory.

**Fix.** Our first fix put it in the last word that the coordinator leaves in the job's directory. That serves a client that was only cut off, but a new one repeats the end from the last checkpoint. So a coordinator also warns if it finds both copies of a share in one domain.

**Cost.** None.

**Test.** `test_a_submitter_that_was_away_hears_that_one_rack_had_both_copies` in `tests/faults/test_keeping_saves.py`.

**Found by** a search of 074b70fd.
