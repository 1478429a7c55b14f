# A command that named other hosts was not told that the job keeps its own

**Showed.** A job on `--hosts a,b,c,x` was paused for c. The command with `a,b,d,x` attached, said nothing of d, and the job ended at its pause limit.

**Cause.** Only the number of machines was among the options that an attaching command is told about.

**Fix.** So are `--hosts`, `--ssh` and `--interface`.

**Cost.** `job.json` lists the hosts.

**Test.** `tests/launch/test_ssh.py`: `test_a_command_that_names_other_hosts_is_told_that_the_job_keeps_its_own`.

**Found by** a tester of the operator's tools.
