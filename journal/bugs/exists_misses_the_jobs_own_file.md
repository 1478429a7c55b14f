# exists missed the job's own file

**Showed.** Just after `write a to "../out/c.npy"`, `exists` of that path was false.

**Cause.** Patterns were compared with written paths as text.

**Fix.** Written names are kept by their real folders, and a pattern is followed through those step by step, from `--output` and from `--input`.

**Cost.** A few system calls for each step.

**Test.** `test_exists_and_glob_find_a_written_file_by_any_way_to_it` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
