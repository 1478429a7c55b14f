# Of two libraries with one file name, only one was hashed

**Showed** The job resumed with the other one changed, and mixed their results.

**Cause** Libraries were listed by their file names.

**Fix** Namesakes are told apart by the order in which they are loaded, which is the same on every machine.

**Cost** None.

**Test** `tests/files/test_inputs_by_contents.py`, `test_libraries_with_one_file_name_are_told_apart`.

**Found by** the independent review of 7604032.
