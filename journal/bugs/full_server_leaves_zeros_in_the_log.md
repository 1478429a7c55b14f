# A full file server left zeros in the log

**Showed.** A job on one machine ended with 0, and its log had zero bytes in place of lines.

**Cause.** NFS drops pages after the write has returned. Such a job never synced its log, and had forgotten the text.

**Fix.** Every log is kept in memory until it is synced, and written again after any failure. The first fix did that only after a failed sync, and the reproducer still failed in one of two runs. We read that as NFS reporting the error at a later write, after which the sync succeeds.

**Cost.** A sync of the log every 10 s on one machine.

**Test.** In `tests/launch`, test_file_servers.py: `test_lines_that_a_full_server_dropped_are_written_again_and_not_shown_as_zeros`.

**Found by** a search of 074b70fd.
