# A link in a file called .hdf gave stale values

**Showed.** A job read the old `model.h5` through `project.hdf` after writing it.

**Cause.** An input's links were followed only if its ending was known.

**Fix.** Its contents decide.

**Cost.** Each input's first bytes are read once more.

**Test.** `test_a_link_is_seen_in_a_file_of_any_name` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
