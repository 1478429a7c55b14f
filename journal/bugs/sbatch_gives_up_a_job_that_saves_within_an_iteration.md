# The batch script gave up a job that saves within an iteration

**Found by.** A search of 16550526.

**Showed.** If an iteration outlasted the allocation, `tessel.sbatch` did not requeue the job, although part of that iteration was saved and archived.

**Cause.** The script compared only `saved` in `tessel status --json`, and nothing there told two saves within one iteration apart.

**Fix.** The status has `later_saves`, and the script compares that too. Counting `saved` events was the first idea, but a stop's own save within an iteration has no event.

**Cost.** None.

**Test.** `test_an_allocation_that_saved_only_part_of_an_iteration_is_not_the_last` in `tests/launch/test_sbatch.py`.
