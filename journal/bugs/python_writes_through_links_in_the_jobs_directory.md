# Python wrote through links in a job's directory

**Showed.** If a group could write to `JOB/python`, a link there made Python overwrite any file of the user's with the program or an input. A
stranger's `JOB/outputs` was used too.

**Cause.** Python fills the directory before the command has made it safe, and tested only owners.

**Fix.** It takes others' right to write away first, tests `outputs` too, and makes each file anew.

**Cost.** None.

**Test.** `tests/python/test_exact_results.py`: `test_a_jobs_directory_that_was_open_to_a_group_is_not_written_through_links` and
`test_a_strangers_folder_for_the_outputs_is_refused`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
