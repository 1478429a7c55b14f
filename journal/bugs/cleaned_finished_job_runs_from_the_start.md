# After `tessel clean` a finished job ran from the start

**Showed.** Early values replaced its intact results.

**Cause.** The command guessed that a checkpoint was left, and gave `--accept-older` for the user.

**Fix.** A job whose results all stand only shows its log, also after a move.

**Cost.** None.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_job_whose_results_stand_computes_nothing_even_after_a_move`.

**Found by** a search of 074b70fd.
