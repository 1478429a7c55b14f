# A link that is made after a write spoils the restart point

**Showed.** A job on one machine writes a file. Somebody then makes a link to it, and the resumed job reads the file by that name. It ends with 75, and must start from the beginning. The answer is right.

**Cause.** At the write nothing showed that the job might read the file, so the point has no copy. The published file may have a later write's values.

**Fix.** Open. The publisher's log now says which write a file holds, but the workers do not ask it. Make the link before the job starts, or use one name.

**Cost.** The iterations already made.

**Test.** In `tests/launch`, test_one_machine.py: `test_it_outlasts_reading_a_file_back_through_a_link`.

**Found by** a review of [restart points](../restart-points.md).
