# Ctrl c in Python saves no restart point

**Showed.** One Ctrl-C during `tessel.run(job=...)` saved nothing.

**Cause.** A terminal signals the command too, so the SIGINT that Python passed on was its second.

**Fix.** Python sends SIGUSR1, which never hurries a stop.

**Cost.** None.

**Test.** `test_python_does_not_pass_on_a_second_ctrl_c` in `tests/python/test_given_values.py`. The one before it runs a real job, but passed without the fix when the two signals merged.

**Found by** a search of 074b70fd by a tester.
