# A stray read was checked after it was made

**Showed.** A read outside a short array killed the workers with SIGSEGV, in place of the usual message.

**Cause.** Substitution put the array's formula in place of the read, and a test before the sweep. Nothing tied the two, so the scheduler ran the sweep first.

**Fix.** The task names the tests that it waits for (`Task::checks`), and a formula that needs a guard is not substituted at other indices.

**Cost.** None beyond that of `branch_not_taken_reads_past_a_small_array`.

**Test.** `tests/compiler/test_reads.py`, `test_an_array_that_is_never_stored_is_checked_first`.

**Found by** the independent review of 7604032.
