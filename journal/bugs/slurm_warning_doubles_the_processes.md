# A warning of Slurm doubled the processes

**Found by.** A search of 074b70fd.

**Showed.** With an obsolete line in `slurm.conf`, a job got a process for each hardware thread, and so other tiles and other bits.

**Cause.** The answers of `sinfo` and `scontrol` were parsed together with their standard error.

**Fix.** `answer_of` in `base/process.h` gives only the standard output. `run_command` remains for reports that people read.

**Cost.** None.

**Test.** `test_slurms_warnings_are_not_taken_for_its_answers` in `tests/launch/test_sbatch.py`.
