# Open: a run removes the hidden file of another that is still writing

**Showed.** Of two runs that wrote `m.npz` at once, one ended with status 75 and "cannot write m.npz: No such file or directory". The other succeeded.

**Cause.** `Temporary::remove_earlier` takes every `.NAME.partial-*` for what a killed run left. Only writes to HDF5 files take turns. By the code, `.mtx` is affected too, and so is any other format but HDF5 that several machines write.

**Fix.** No fix was tried. It could spare another job's file whose maker lives, as `Temporary::lock` does.

**Cost.** None.

**Test.** `tests/files/test_replacing.py`: `test_runs_that_write_one_file_of_another_format_at_once_both_succeed` is expected to fail.
