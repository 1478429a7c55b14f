# An export replaces a result in a subfolder

**Showed.** A job ended with `write u to "final/u.npy"`. An export into that folder put the `u` of an earlier iteration in its place.

**Cause.** Export refused `--output` itself, but not the other folders that the program writes in. Nor did it see through `new/..`, where `new` was yet to be made.

**Fix.** It also refuses the folders in the job's list of places and in its summary, and resolves its own path first.

**Test.** `test_it_replaces_no_result_in_a_folder_that_the_program_names` in `tests/launch/test_export.py`.
