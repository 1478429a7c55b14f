# Members mixed differing copies of an input

**Showed.** Two machines had different copies of an input that members read. Without checkpoints the total mixed both, with status 0.

**Cause.** A member compares only its own machine's copy. The members' hashes meet when they are applied, but were compared there only in a job that saves.

**Fix.** They are compared in any job on several machines, and the machine is named.

**Cost.** A job without checkpoints on several machines may now be refused if an input is changed between two members' readings.

**Test.** `tests/files/test_members_inputs.py`.

**Found by** a search of 074b70fd.
