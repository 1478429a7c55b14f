# A machine's table hid the submitter's array

**Showed.** `speed.csv` was read although `--input` had a `speed.npy`, which the machines lacked.

**Cause.** The submitter was asked only if the first machine had no `speed.*`.

**Fix.** It is also asked if the machine has only a table.

**Cost.** One question for such an input.

**A first fix** chose rightly, but the worker's check for a second `speed.*` then refused the job with 75. The reproducer accepts that; the test does not.

**Test.** `test_the_submitters_array_comes_before_the_machines_table` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
