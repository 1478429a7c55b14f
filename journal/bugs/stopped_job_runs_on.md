# A job that was said to be stopped ran on

**Showed.** A paused or frozen job was never told of Ctrl-C. It woke, and overwrote the next job's output.

**Cause.** After 5 s without progress the keeper only signalled its own children.

**Fix.** A stop always goes through the protocol. If no machine confirms it, the message says that machines may still run, the end is marked, and they are shut out of the outputs. `tessel stop` does the same when there is no keeper.

**Cost.** A stop that nobody answers takes about 20 s.
A worker that wakes before its node [computes on for a while](thawed_worker_outruns_its_stop.md), but can neither save nor write.

**Test.** In `tests/launch`, test_silence.py: `test_a_paused_job_is_told_to_stop`, `test_machines_that_missed_a_stop_can_do_no_harm`.

**Found by** the independent review of 7604032.
