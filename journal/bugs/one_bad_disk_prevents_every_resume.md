# One machine's failed disk prevented every resume

**Showed.** A spare with EIO made the command end all the nodes, with status 1.

**Cause.** A failing disk was called a mistake, and one node's mistake ended the job.

**Fix.** A disk that is full or failing gives status 75. Any node's failure to start is a notice, until too few are left to run the job.

**Cost.** A mistake on only a spare no longer stops the command.

**Test.** In `tests/launch`, test_silence.py: `test_a_bad_disk_costs_only_its_machine`.

**Found by** the independent review of 7604032.
