# A job that had lost its `witness` went back unasked, or was shut out by its own fences

**Showed.** With `witness` removed, new machines began from 0, or from the archive of an earlier stop, without a pause. With an old copy of the
directory, the new generation ranked below the fences of a later one, and could never write an output.

**Cause.** A missing file read as "never begun", and an old `dismissal` gave it an old ceiling. The generation was known only from the witness.

**Fix.** `completed` in `launch/desk.cpp` holds the memory to all else that the directory proves: the rank of the latest writer, and, if the witness is
missing or damaged, the last save in `state.json`.

**Cost.** A keeper lists the output directories once more. A directory that has lost both files still reads as new.

**Test.** `test_a_lost_memory_does_not_prove_that_nothing_more_was_saved` in `tests/faults/test_memory.py`, and
`test_an_old_copy_of_the_directory_is_not_shut_out_by_the_jobs_later_writers` in `tests/launch/test_directory.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
