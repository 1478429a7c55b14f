# A machine that had missed the end made a finished job run again

**Showed.** One machine, which did not share the job's directory, was frozen through the end and then woke. `status` said that the job was recovering. The same command paused, and ran the job again
from that machine's old checkpoint; or, if the job had replaced its input, it advised starting afresh.

**Cause.** Any machine that answered was believed before the record of the end.

**Fix.** While that record stands, machines count as a running job only if they know of the end themselves (`has_missed_the_end`). Otherwise `run`, `status` and `stop` treat the job as finished.

**Cost.** None. Such a machine stays until `--pause-limit` or `tessel stop`, unless it sees the job's directory.

**Test.** `test_a_machine_that_missed_the_end_does_not_run_a_finished_job_again` and the next in `tests/files/test_deliveries.py`.

**Found by** an independent check of the promises.
