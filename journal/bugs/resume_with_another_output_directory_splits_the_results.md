# Resuming with another `--output` split the results

**Showed.** Status 0, and what was written before the checkpoint was missing there.

**Cause.** The output directory was not compared.

**Fix.** It is one of the fixed terms. Only a finished job may be given another, and then runs from the start.

**Cost.** An unfinished job can no longer change `--output`; a link at the old path moves it.

**Test.** In `tests/launch`, test_terms.py: `test_a_job_is_not_resumed_into_another_directory`.

**Found by** the independent review of 7604032.
