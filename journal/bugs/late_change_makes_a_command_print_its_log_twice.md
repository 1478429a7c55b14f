# A command printed its log twice

**Showed.** That happened if another command's change came just too late for the job's end.

**Cause.** It waited for the job to go on, found it finished again, and showed the whole log.

**Fix.** It leaves out what it has shown.

**Cost.** None.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_command_that_waited_for_anothers_late_change_prints_each_line_once`.

**Found by** a search of 074b70fd.
