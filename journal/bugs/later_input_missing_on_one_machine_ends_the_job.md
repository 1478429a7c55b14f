# A later input that one machine lacked ended the job

**Showed.** A job read a file for each shot. One machine came back without them, and the job ended with status 1 beside a spare.

**Cause.** Only during `restore` was a missing file taken for trouble of a machine.

**Fix.** When a read or a write meets a mistake in a job that saves and has ended an iteration, the machines are asked (`dense::is_the_machines_own`).
If the one that met it lacks the file, and at least half of them have it, it is that machine's trouble. Nothing is added to a read that succeeds.

**Cost.** A later input that was copied to only half of the machines, or more, pauses the job instead of ending it. A job with one working machine has nobody to ask.

**Test.** `tests/files/test_one_machine_lacks.py`, the cases `reads`.

**Found by** a tester of the cluster's core.
