# Reading every array of an .npz took quadratic time

**Showed.** 1,500 shots took 6.6 s from one archive, and 0.2 s from files of their own.

**Cause.** Each read opened the archive anew, and libzip then parsed its whole directory. The first guess was the checksums, but the runtime tests those once for a file.

**Fix.** A process keeps the last eight directories that have 64 or more entries. [Dates can miss a change](../inputs-by-what-was-read.md), so before each use the wanted member's entry, with its place and checksum, is compared with the file. The shots now take 0.5 s.

**Cost.** The memory of those directories. An archive that ends in a comment, which NumPy never writes, is still parsed each time.

**Test.** `test_reading_every_array_of_an_archive_reads_it_about_once` in `tests/files/test_chosen_datasets.py`. `test_unusual_forms.py` changes such an archive without its dates.

**Found by** a search of 074b70fd by a tester.
