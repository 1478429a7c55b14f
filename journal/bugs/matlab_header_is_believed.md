# A damaged MATLAB header gave other numbers

**Showed.** One changed bit in an uncompressed variable's shape or type gave its numbers in other places, with the next variable's bytes or zeros after them, and status 0. A large shape took gigabytes. SciPy refuses these files.

**Cause.** matio reads as many numbers as the shape says, and does not compare that with the length of the data. Only the variable's outer length was checked.

**Fix.** The elements of an uncompressed variable, and of its fields, must be as many and as long as its header says. A compressed one has a checksum.

**Cost.** A few small reads for each field of a struct.

**Test.** `test_a_matlab_variable_has_the_numbers_that_its_header_says` in `tests/files/test_damaged_headers.py`.

**Found by** changing each byte of a header in turn, and comparing with the format's own library. [Fuzzing](../fuzzing-the-readers.md) had not shown it, since nothing crashes.
