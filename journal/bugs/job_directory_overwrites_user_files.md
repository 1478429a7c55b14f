# `--job DIR` overwrote the user's `log` and `program.tsl`

**Showed.** A folder with the user's own files of those names lost them without a word.

**Cause.** Any folder without `job.json` was taken for an empty one.

**Fix.** `Ledger::make` refuses, before it touches anything, a folder that has no `job.json` but has a name that a job writes. `job.json` is written first, and synced.

**Cost.** Two syncs when a directory is first used. Removing only `job.json` no longer starts afresh.

**Test.** In `tests/launch`, test_directory.py: `test_a_folder_with_the_users_own_files_is_refused_untouched`.

**Found by** the independent review of 7604032.
