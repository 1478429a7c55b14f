# A full file server swallowed a stop

**Showed.** The command said "saving and stopping", and the job ran on.

**Cause.** `state.json` was empty, so the viewer took the job for another and dropped the signal.

**Fix.** An empty state is no sign of another job, and the viewer asks until its fact is written.

**Cost.** None.

**Test.** In `tests/launch`, test_file_servers.py: `test_a_stop_is_passed_on_although_a_full_server_has_emptied_the_state`.

**Found by** a search of 074b70fd.
