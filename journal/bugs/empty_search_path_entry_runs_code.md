# An empty entry of a search path ran code from the working directory

**Showed.** After `export CPATH=$CPATH:/opt/include`, a colleague's file `cstdint` in the working directory was compiled into the kernels. Likewise `as` by `PATH` (and `tessel` itself, for Python and C callers), `specs` by `LIBRARY_PATH`, and HDF5 or an `extern` library by
`LD_LIBRARY_PATH`. Slurm starts a node in `/tmp` if it lacks the submitter's directory, and there even a deliberate `.` meant a stranger's files.

**Cause.** The compiler, the nodes and the workers inherited these variables as they were.

**Fix.** `anchor_search_paths` drops such entries when any command starts, and makes a relative one of `LD_LIBRARY_PATH` or `HDF5_PLUGIN_PATH` absolute. The Python package and the C library skip them.

**Cost.** An `extern` library in the working directory needs `./` or a `.` in `LD_LIBRARY_PATH`. What the system's loader does before the command's first instruction cannot be changed by it.

**Test.** `test_an_empty_entry_of_a_search_path_finds_nothing_in_the_working_directory` in `tests/files/test_other_users.py`, and `test_a_strangers_command_beside_a_copy_is_not_run` in `tests/python`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
