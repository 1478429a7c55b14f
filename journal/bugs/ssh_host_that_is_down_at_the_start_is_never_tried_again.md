# A host that was down at the start was never tried again

**Found by.** A search of bee01f0a. Release 0.2.0 has it too.

**Showed.** One `ssh` failed as a job without spares resumed. The host was back in seconds, but the job paused until `--pause-limit`.

**Cause.** The keeper started lost machines again only once the job had worked, so as not to disturb those on their way.

**Fix.** It does so as soon as there is a coordinator. A machine's own living command already shows that it is on its way. Under Slurm there is none, so the keeper waits a minute. That part has no test.

**Cost.** None.

**Test.** `test_a_host_that_is_down_at_the_start_is_tried_again` in `tests/launch/test_ssh.py`.
