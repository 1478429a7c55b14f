# A machine that had missed a stop blocked a resize

**Showed.** `status` said "recovering", and `--allow-resize` was refused.

**Cause.** Any node's answer passed for a running job.

**Fix.** After a confirmed stop, machines that are recovering or paused at no later save have missed it. `status` ignores them, and a command with other settings stops them first.

**Cost.** That command waits for them to leave.

**Test.** In `tests/launch`, test_missed_stop.py: `test_a_stopped_job_is_resized_although_a_replaced_machine_wakes`.

**Found by** a search of 074b70fd.
