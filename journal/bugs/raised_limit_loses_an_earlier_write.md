# A raised limit lost an earlier write

**Found by.** A check of a fix.

**Showed.** A job wrote a file early, and again at its end. With a raised limit its end no longer wrote that file, and it ended with 75. One more command ran it from the start, and was right.

**Cause.** The early write is before the checkpoint, and the first end's has replaced it.

**Fix.** The command goes on by itself, as for any early output that is gone, and prints no line twice. We had meant to keep the files that an end replaces. But nearly every job replaces one, and a dataset cannot be kept by a link.

**Cost.** That job is computed again.

**Test.** `test_a_write_that_only_the_first_end_replaced_is_computed_again` in `tests/launch/test_late_changes.py`.
