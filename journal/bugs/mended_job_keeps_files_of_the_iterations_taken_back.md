# A mended job kept the files of iterations that it took back

**Showed.** Status 0, with files and datasets that its history never wrote.

**Cause.** A change took back lines, but no files.

**Fix.** The same as for [the saved output that was lost](mended_job_loses_a_saved_output.md): a file that had no earlier version is removed, and a notice names it.

**Cost.** The change is refused if others have changed such an HDF5 file, until it is moved away.

**Test.** In `tests/launch`, test_histories.py: `test_a_mended_job_takes_back_its_files_with_its_lines`.

**Found by** a search of 074b70fd.
