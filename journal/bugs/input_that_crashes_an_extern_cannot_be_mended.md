# An input that crashes a library cannot be mended

**Found by.** A check of a fix.

**Showed.** A job on several machines was given up because a file made its C function abort. The mended file was then refused.

**Cause.** Workers that resume learn every input that the job has read, so as to notice a change. Their snapshots then listed all of those, also the ones that only a lost epoch had reached. Any recovery before an error did the same.

**Fix.** A snapshot lists such an input only once it has been read again.

**Cost.** None.

**Test.** `test_an_input_that_made_a_library_abort_can_be_mended` in `tests/launch/test_mending.py`.
