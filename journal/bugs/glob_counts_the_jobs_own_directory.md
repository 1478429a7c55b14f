# glob counted the job's own directory

**Showed.** A mean over `glob("*/")` was 6 on one machine and 4 on two.

**Cause.** Only names that start with `.tessel-` were left out.

**Fix.** Wildcards pass over a job's directory of any name, `unpublished-*`, `*.replaced-*` and folders of pieces.

**Cost.** One more look into each folder that matches.

**Test.** `test_glob_passes_over_tessels_own_files_unless_it_names_them` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
