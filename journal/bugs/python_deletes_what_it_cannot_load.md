# Python deleted the outputs that it could not load

**Showed.** Without `job=`, an output too large for the memory of the caller raised `MemoryError`, and all the results were deleted. So they were after a Ctrl-C while they were loaded, or if the other files could not be moved, and so was a file written to `../../`.

**Cause.** The temporary directory was removed whatever had happened.

**Fix.** A file that cannot be loaded is among the `files`, with a warning. Only what has been rescued is removed, and the directory only if nothing of the program's is left in it.

**Cost.** Such a run leaves a directory, which a warning names.

**Test.** `tests/python/test_exact_results.py`: `test_an_output_that_does_not_fit_in_memory_is_kept_as_a_file`, and the next.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
