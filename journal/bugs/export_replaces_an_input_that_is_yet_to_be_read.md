# An export replaced an input that was yet to be read

**Found by.** A search of 074b70fd.

**Showed.** The job then read the export in its place, and ended with 0.

**Cause.** Only the folders of files that had been read were protected.

**Fix.** So are those that the program's text and parameters name, for reading or writing. A folder whose name the job has yet to compute from a number cannot be foreseen.

**Cost.** The program is checked once more.

**Test.** `tests/launch/test_export_places.py`.
