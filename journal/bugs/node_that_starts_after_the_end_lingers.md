# A node that started after the end lingered

**Found by.** CI.

**Showed.** `test_a_job_over_ssh_survives_a_lost_machine` waited two minutes in vain for the nodes to leave.

**Cause.** The lost host was started again just as the job finished. A node counts the job's ends when it starts, and leaves at the next. This one came too late, and would have waited for ten minutes. That is inferred from the run's times and logs.

**Fix.** The script that ssh carries has the count at which it was sent. A node that finds more ends than that leaves.

**Cost.** A late node that does not share the job's directory still waits out its patience.

**Test.** `test_a_host_that_answers_after_the_end_leaves_at_once` in `tests/launch/test_shared_hosts.py`.
