# Renaming a running job's directory destroyed saved writes

**Showed.** With the directory put back, the job could not finish from its checkpoint.

**Cause.** The keeper took a rename for a removal, and removed the stages.

**Fix.** It uses the `MoveWatch` by which nodes decide whether to keep their checkpoints.

**Cost.** On a file server, removing a running job's directory leaves its hidden folders among the outputs.

**Test.** In `tests/launch`, test_histories.py: `test_renaming_a_running_jobs_directory_costs_no_staged_file`.

**Found by** a search of 074b70fd.
