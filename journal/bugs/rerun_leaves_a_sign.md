# A rerun that lost power before it began left a hidden file for ever

**Showed.** In the promise check: `.tessel-JOB-sign` stayed among the outputs after the next run had finished.

**Cause.** The next command gave the job another name, and looked for the old name's files only where the unsynced list `places` said.

**Fix.** It also looks wherever the program is known to write.

**Cost.** None.

**Test.** `test_a_rerun_that_lost_power_before_it_began_leaves_no_hidden_file` in `tests/launch/test_terms.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
