# A full file server made the command print zeros

**Showed.** Some lines came out as zero bytes, with status 0.

**Cause.** The viewer read a hole that the keeper filled only later.

**Fix.** The viewer does not pass a zero byte that lies beyond the synced length.

**Cost.** A line that really has one shows up to 10 s later.

**Test.** In `tests/launch`, test_file_servers.py: `test_lines_that_a_full_server_dropped_are_written_again_and_not_shown_as_zeros`.

**Found by** a search of 074b70fd.
