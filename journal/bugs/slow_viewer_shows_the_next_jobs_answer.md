# A command that was behind printed the next job's answer

**Showed.** After Ctrl-Z and a reuse of the directory it printed another job's lines, with status 0.

**Cause.** It opened the log and the events by name at each look.

**Fix.** A viewer stays with the files that it opened. It follows a later keeper only if `state.json` names the same life of the directory.

**Cost.** None.

**Test.** In `tests/launch`, test_log.py: `test_a_command_that_is_behind_shows_its_own_jobs_lines`.

**Found by** the independent review of 7604032.
