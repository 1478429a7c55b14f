# A second SIGUSR1 ended `tessel.sbatch` while the job saved

**Showed.** Status 138, and no requeue.

**Cause.** The script waited twice, and each signal ends one `wait`.

**Fix.** It waits until the command has gone.

**Cost.** None.

**Test.** In `tests/launch`, test_sbatch.py: `test_a_second_warning_does_not_cut_the_save_short`.

**Found by** the independent review of 7604032.
