# Requeuing one task of an array restarted the others

**Found by.** A search of 074b70fd.

**Showed.** When the last task of a job array neared its time limit, every task was requeued, running or finished. One without checkpoints lost its work, and a finished one ran again.

**Cause.** `tessel.sbatch` requeued `$SLURM_JOB_ID`. The last task has the array's own number, which to `scontrol` means all its tasks.

**Fix.** The script names itself once, as `ARRAY_TASK` if its number is the array's, and uses that name for every command of Slurm.

**Cost.** None. Users must copy the script anew.

**Test.** `test_a_task_of_an_array_requeues_only_itself` in `tests/launch/test_sbatch.py`.
