# On separate machines, `glob` missed an output behind a link

**Found by.** A search.

**Showed.** Without a shared directory, a job wrote `run7/new.npy`, and did not find `current/new.npy`, where `current` is a link to `run7`.

**Cause.** Links were followed on the first worker's machine, which lacks them.

**Fix.** In a directory that a machine does not share, the submitter says which paths are one file, by the hash that it already gives for reading back. That names no path, so a folder's wildcard there matches only the name by which the job wrote.

**Cost.** On such machines, a question to the submitter for each path that is written or sought, in a program that looks for files, or in a member that reads after it has written.

**Test.** `test_an_output_is_found_through_a_link_that_only_the_submitter_has` in `tests/files/test_what_a_path_means.py`.
