# A job whose outputs were restored from a backup while it was stopped ended with 0, without some

**Showed.** A job was stopped, its output directory was replaced by an earlier backup, and it was resumed. It ended with 0, and the files and datasets written since that backup were missing.

**Cause.** [Receipts](moved_output_is_taken_for_lost.md) were asked only if the submitter had died or rebooted. A disk can be restored without either.

**Fix.** A keeper also asks them if one is missing, a copy, or older than the last save.

**Cost.** If a stopped job's whole output directory is copied or [made anew](folder_made_anew_is_taken_for_a_backup.md), or the job had ended with an error, its earlier outputs are hashed at its end, and one that the user has moved is named, with 75.
A file server has no receipts, so an output that is missing there is [still taken to have been moved by the user](outputs_restored_on_a_file_server_are_trusted.md).

**Test.** `test_a_stopped_job_notices_that_its_outputs_are_from_a_backup` in `tests/files/test_deliveries.py`.

**Found by** a second tester of the operator's tools.
