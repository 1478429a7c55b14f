# Ctrl-C in Python left the job running

**Showed.** The job's directory was removed while it ran on, so nothing could stop it.

**Cause.** The command got the interrupt twice and left at once, and Python then removed its temporary directory.

**Fix.** However the command ends, Python stops any job in that directory, and waits for that, before it removes it. A process group of its own would have
covered only Ctrl-C, and left the command behind when a notebook's kernel is killed.

**Cost.** None.

**Test.** `test_a_job_that_its_command_has_left_is_stopped_before_its_directory_goes` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
