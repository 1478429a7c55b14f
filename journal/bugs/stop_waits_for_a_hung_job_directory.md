# `tessel stop` waited for a job's directory that hung

**Showed.** It never told the machines, and `status` hung too.

**Cause.** Both wrote a fact first, with no limit of time.

**Fix.** A child process writes it, and is left behind after 20 s. A thread would not do, since it would keep the command from exiting. The first fix missed a third write, the note of the stop's save, which only a frozen file system showed.

**Cost.** A fork for each such command.

**Test.** In `tests/launch`, test_file_servers.py: `test_a_stop_reaches_the_machines_although_the_directory_hangs`.

**Found by** a search of 074b70fd.
