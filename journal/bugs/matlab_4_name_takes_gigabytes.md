# A damaged MATLAB 4 file took gigabytes

**Showed.** A file of 101 bytes took 2 GB in each process before it was refused.

**Cause.** matio makes room for a name of whatever length the header says.

**Fix.** Every variable must lie within the file before matio sees it.

**Cost.** A file that is cut short is refused even if the wanted variable is whole.

**Test.** `test_no_room_is_made_for_a_name_that_the_file_cannot_hold` in `tests/files/test_damaged_headers.py`.

**Found by** [fuzzing](../fuzzing-the-readers.md), as a time-out.
