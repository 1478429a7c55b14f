# A failed job ignored a new starting model

**Showed.** It resumed, and ended with 0 and the old model's answer.

**Cause.** So that a bad input could be mended, a job that had failed without printing forgot all its inputs.

**Fix.** They are kept as doubted. One that has changed is refused if the checkpoint turns out to list it.

**Cost.** That refusal comes only once the workers have started.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_failed_job_may_get_a_mended_input_but_not_one_that_its_checkpoint_rests_on`.

**Found by** a search of 074b70fd.
