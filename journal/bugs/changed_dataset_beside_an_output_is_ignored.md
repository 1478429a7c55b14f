# A changed dataset was ignored if the job had written to its file

**Showed.** A finished job's command gave the old answer, with status 0.

**Cause.** Every input in a file that the job had written counted as replaced.

**Fix.** `replaced_inputs` goes by datasets, and by their other names.

**Cost.** None.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_changed_dataset_counts_although_the_job_wrote_to_its_file`.

**Found by** a search of 074b70fd.
