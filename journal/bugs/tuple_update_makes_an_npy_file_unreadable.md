# A tuple's update made an `.npy` unreadable

**Found by.** A check of a fix.

**Showed.** NumPy could not load records whose fields had a quote or a letter such as `µ` in their names.

**Cause.** Tuples had just begun to keep the file's names. The writer had only met a program's, and the reader left Latin-1 as it was.

**Fix.** The reader gives UTF-8, and the writer chooses its quotes as Python does.

**Cost.** None.

**Test.** `test_tuples_keep_names_that_no_program_could_spell` in `tests/files/test_partial_updates.py`.
