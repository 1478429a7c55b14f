# Ctrl c in Python saves no restart point

**Showed.** One Ctrl-C during `tessel.run(job=...)` saved nothing.

**Cause.** A terminal signals the command too, so the SIGINT that Python passed on was its second.

**Fix.** Python sends SIGUSR1, which never hurries a stop.

**Cost.** None.

**Test.** `test_one_ctrl_c_at_a_terminal_saves_a_restart_point` in `tests/python/test_given_values.py`.

**Found by** a search of 074b70fd by a tester.
