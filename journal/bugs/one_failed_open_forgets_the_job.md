# One failed `open` of `job.json` deleted the job

**Showed.** After one EIO the keys and the log were removed, and the job ran from 0 on an input that it had replaced.

**Cause.** Every error counted as "no such file", and the file was read twice with different results.

**Fix.** The ledger reads through `OwnFolder`, for which only ENOENT is absence, and decides on one reading. Any other error ends the command with status 75.

**Cost.** None. The original case only fails `open`, and the files are now opened by `openat`, so the project's test, which fails both, replaces it.

**Test.** In `tests/launch`, test_directory.py: `test_a_file_that_cannot_be_opened_is_not_taken_for_absent`.

**Found by** the independent review of 7604032.
