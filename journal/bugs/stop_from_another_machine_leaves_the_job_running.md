# A stop from another machine left the job running

**Showed.** With `nolock`, `status` said "stopped", and `stop` ended with 0.

**Cause.** As for [two keepers](locks_of_one_machine_give_a_job_two_keepers.md).

**Fix.** The same.

**Cost.** None.

**Test.** In `tests/launch`, test_file_servers.py: `test_a_run_whose_lock_is_not_seen_is_shown_attached_to_and_stopped`.

**Found by** a search of 074b70fd.
