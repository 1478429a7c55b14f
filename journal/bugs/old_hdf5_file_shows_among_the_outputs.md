# An old HDF5 file showed among the outputs for a moment

**Showed.** A watcher of `*.h5` saw `all.replaced-*.h5` at every merge, and one could stay after a kill.

**Cause.** The old file got its visible name before the rename, and only afterwards was it decided whether to keep it.

**Fix.** Its second name is in the stage, and has its stamp in it. It becomes visible as soon as a writer is seen. If the publisher is killed before that, whoever removes the stage shows the file if it has been written to since.

**Cost.** If a publisher is killed within 2 ms of its rename, a program that had just opened the old file has its work shown only by the next run.

**Test.** `test_an_old_file_that_is_not_kept_never_shows` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
