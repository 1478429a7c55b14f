# A command that was cut off printed zeros in place of lines

**Showed.** On NFS 4, a login node was cut off while a command on another machine finished the job. When it came back, its command printed zero bytes for some lines, and ended with 0.

**Cause.** Its cache held a page of `printed` that ended in zeros, and the file had grown. The viewer distrusted a zero byte only beyond the synced length, since a program may print one; but that length was the other keeper's.

**Fix.** A zero byte counts as printed only if the log's hash vouches for the very bytes that are shown. The viewer drops its cached pages, and tries `printed` and then `log`. If neither is intact the lines end there, with status 75.
Giving each keeper a file of its own was the other way. It copies the whole log at each takeover, and the old command could not have finished.

**Cost.** A program that prints zero bytes has its log hashed at each look, ten times a second. Others pay nothing.

**Test.** `test_zeros_that_a_stale_cache_shows_among_synced_lines_are_not_printed` in `tests/launch/test_file_servers.py`.

**Found by** a review of 0.3.0.
