# Entries that a file or an `extern` row repeated were added in `f32`

**Showed.** 2^24, a thousand ones and -2^24 at one position gave 0.

**Cause.** Each was added to the element itself.

**Fix.** `Adder` in `base/types/scalars.h` keeps a 64-bit total for each element that gets several, for every storage and for the interpreter.

**Cost.** About 64 bytes for each such element, while a dense array is read.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_entries_that_a_file_repeats_have_a_wide_total`, `test_entries_that_a_row_repeats_have_a_wide_total`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
