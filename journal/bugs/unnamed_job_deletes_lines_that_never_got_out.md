# A job without `--job` deleted the only copy of its lines

**Showed.** With standard output on a full disk, the directory was removed before the failure was noticed.

**Cause.** The output was tested last of all.

**Fix.** It is flushed, tested and synced before the directory is removed. If that fails, the directory stays and the message names the log.

**Cost.** One sync, if standard output is a file.

**Test.** In `tests/launch`, test_directory.py: `test_a_job_without_a_name_is_kept_if_its_lines_did_not_get_out`.

**Found by** the independent review of 7604032.
