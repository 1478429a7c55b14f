# A full file server dropped an event

**Found by.** A lead from a search of 074b70fd.

**Showed.** A line was missing from the file of `--events`.

**Cause.** NFS accepts a write, and drops it later. Only a sync says so, and the file was never synced.

**Fix.** On a file server each event is synced, and kept for the next try if the server is full. That was tested with a stand-in for the server, not with a real one.

**Cost.** A sync for each event there.

**Test.** `test_an_event_that_a_full_server_dropped_is_written_again` in `tests/launch/test_files_beside_a_job.py`.
