# A resident job could not be given an imported file's inputs

**Showed.** `tessel.Job(program, {"a": ...})` said that the program has no input `a`, though `tessel.run` took it.

**Cause.** The job's interface was read from the program's own file alone.

**Fix.** It lists the inputs of all the user's files. One whose name another file declares too can be given at the start, but not replaced. And `job.call` of an input's name no longer raises a KeyError after replacing it.

**Cost.** None.

**Test.** `tests/python/test_exact_results.py`: `test_a_resident_job_is_given_the_inputs_of_imported_files`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
