# An unsynced output destroyed the old file

**Showed.** A power cut just after status 0 left neither the old file nor the new, but zeros.

**Cause.** Only a job with checkpoints synced an output before renaming it.

**Fix.** `Temporary::publish` always syncs the file before the rename and the directory after. The option not to is gone; a writer under
another kernel syncs its own part.

**Cost.** Every write now waits for the disk, also without checkpoints and in the interpreter: two syncs a file.

**Test.** `tests/files/test_replacing.py`: `test_a_file_is_synced_before_it_takes_the_name_and_its_directory_after`.

**Found by** the independent review of 7604032.
