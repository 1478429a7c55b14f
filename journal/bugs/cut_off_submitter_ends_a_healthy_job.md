# A submitter that was cut off ended a healthy job

**Showed.** After `--pause-limit` it marked the end in the shared directory, and the nodes left.

**Cause.** Every outcome was marked, also one that came of silence.

**Fix.** A coordinator at work changes `DIR/pulse` each second. A client that gives up but sees that pulse changes nothing, and says that the job goes on. Nor is the directory of such a job given to another. Never marking such an end was rejected: frozen machines could then wake and write after the user had moved on.

**Cost.** A small write a second, and up to 3 s before a command gives up.

**Test.** In `tests/launch`, test_silence.py: `test_a_submitter_that_is_cut_off_does_not_end_the_job` and the next.

**Found by** the independent review of 7604032.
