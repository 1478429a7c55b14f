# A failed job erased a save of its first iteration

**Showed.** A job without `--job` removed its directory, although it had announced saves.

**Cause.** A save within the first iteration has the number 0, which stood for none.

**Fix.** The state says whether there is one. A long first iteration gets restart points too.

**Cost.** None.

**Test.** In `tests/launch`, test_histories.py: `test_a_failed_job_without_a_name_keeps_a_save_of_its_first_iteration`.

**Found by** a check of a fix.
