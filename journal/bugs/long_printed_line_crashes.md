# A printed line of over 64 MB ended the job with status 70

**Showed.** Printing four million numbers broke an invariant.

**Cause.** A line travels as one frame, and frames were bounded.

**Fix.** A long frame travels in parts, so no message has that bound. A reader still sets aside at most 64 MB before the bytes come.

**Cost.** The framing changed. A holder of the keys can send a frame as long as memory.

**Test.** In `tests/launch`, test_log.py: `test_a_line_may_be_of_any_length`.

**Found by** the independent review of 7604032.
