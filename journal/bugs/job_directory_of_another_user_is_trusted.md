# Whoever made the job's directory first became a member of the job

**Showed.** Another user planted `keys/` under a foreseeable `--job` name, and read the owner's files through the job's port.

**Cause.** The directory and its files were reached by path, whoever owned them, and were made as the umask allowed.

**Fix.** Each process opens the directory once as an `OwnFolder` (`node::JobFolder`) and reaches every file through that. Keys are read into memory from what was opened. An order counts only if its file is the user's.

**Cost.** A new directory and its files are private, so colleagues cannot read the log unless the owner allows it. A directory of another user's is refused, also by `report`; root's `status` and `stop` act as the owner.

**Test.** In `tests/launch`, test_directory.py: `test_what_another_user_has_made_is_not_used`, `test_a_group_that_shares_the_project_cannot_write_to_the_job`.

**Found by** the independent review of 7604032.
