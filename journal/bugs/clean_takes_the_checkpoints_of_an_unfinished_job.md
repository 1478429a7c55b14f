# `tessel clean` took the checkpoints of an unfinished job

**Showed.** An output had been lost, and the job then ran from iteration 0.

**Cause.** The nodes were told that the end was recorded before the keeper looked at the outputs.

**Fix.** It looks first, and if one is lost the nodes keep their checkpoint. Publishing first was rejected: a keeper that died then would leave nodes waiting beside replaced inputs.

**Cost.** A file that is lost after that look still costs a run from the start.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_job_whose_output_was_lost_keeps_its_checkpoint`.

**Found by** a search of 074b70fd.
