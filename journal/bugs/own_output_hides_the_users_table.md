# The last run's output hid the user's table

**Showed.** After one run, an edited `model.csv` was ignored in favour of `model.npy`.

**Cause.** A table gave way to any other file, on the guess that this had been converted from it.

**Fix.** A new job is refused if that other file is older than the table, or is the program's own output.

**Cost.** A folder that was copied without its dates may be refused until one file is removed or bound.

**Not chosen.** Reading the newer file would make a result depend on dates.

**Test.** `test_a_table_gives_way_only_to_a_file_that_may_have_been_made_from_it` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
