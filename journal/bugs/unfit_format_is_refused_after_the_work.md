# A format that cannot hold an output was refused only after the work

**Showed.** `--bind x=x.bin` without a type, with another type than the array's, or complex values bound to a SEG-Y file, ran the whole job and then failed.

**Cause.** Only the draft tested the format.

**Fix.** The draft's tests are one function, which the command also calls for each write of the top level. What depends on the extents still waits for the write.

**Cost.** None.

**Test.** `tests/files/test_programs.py`: `test_a_format_that_cannot_hold_an_output_is_refused_before_the_work`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
