# Empty table does not read back

**Showed.** An array without elements, written as `.csv`, could not be read.

**Cause.** It was an empty file, which the reader refuses.

**Fix.** It is written as `# empty`. The first fix accepted any empty file, and so read a failed export as no data; saving a sample in many ways showed that.

**Cost.** None.

**Test.** `test_what_is_written_is_not_doubted` in `tests/files/test_writing_tables.py`.

**Found by** a search of 074b70fd.
