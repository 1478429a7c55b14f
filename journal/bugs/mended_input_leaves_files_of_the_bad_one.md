# A mended input left files of the bad one

**Found by.** A search of 16550526.

**Showed.** A failed job resumed with a mended input and ended with 0. A file that only the bad data had caused stayed.

**Cause.** Unsaved writes could be taken back only in a job with tunables.

**Fix.** So can those of any job with inputs. On one machine, a changed input that was read after the point is refused unless the job failed.

**Cost.** A failure links or copies, and hashes, the files that its unsaved writes replace.

**Test.** In `tests/launch/test_mending.py`: `test_an_input_that_no_line_rests_on_may_be_mended` and the next.
