# Reading every array of an .npz takes quadratic time (open)

**Showed.** 1,500 shots took 6.6 s from one archive, and 0.2 s from files of their own.

**Cause.** Each read opens the archive anew, and libzip then parses its whole directory. The first guess was the checksums, but the runtime tests those once for a file.

**Fix.** None yet. Keeping the archive open between reads needs a way to know that it is unchanged, and [dates can miss that](../inputs-by-what-was-read.md).

**Cost.** None.

**Test.** `test_reading_every_array_of_an_archive_reads_it_about_once` in `tests/files/test_chosen_datasets.py`, an expected failure.

**Found by** a search of 074b70fd by a tester.
