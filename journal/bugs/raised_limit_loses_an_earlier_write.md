# A raised limit loses an earlier write

**Found by.** A check of a fix.

**Showed.** A job wrote a file early, and again at its end. With a raised limit its end no longer wrote that file, and it ended with 75. One more command ran it from the start, and was right.

**Cause.** The early write is before the checkpoint, and the first end's has replaced it.

**Not yet fixed.** Nothing was tried. A finish could keep the files that its end replaces, as a failure does.

**Test.** An expected failure in `tests/launch/test_finished_jobs.py`.
