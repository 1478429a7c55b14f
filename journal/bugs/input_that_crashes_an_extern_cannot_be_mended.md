# An input that crashes a library cannot be mended

**Found by.** A check of a fix.

**Showed.** A job on several machines was given up because a file made its C function abort. The mended file was then refused.

**Cause.** Not confirmed: the saves between the crashes probably list inputs that only lost epochs had read.

**Not yet fixed.** Nothing was tried.

**Test.** `test_an_input_that_made_a_library_abort_can_be_mended` in `tests/launch/test_mending.py`, expected to fail.
