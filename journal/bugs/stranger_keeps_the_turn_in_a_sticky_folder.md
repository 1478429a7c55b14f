# Another user can hold up a write in a sticky folder of your own

**Showed.** The folder had mode 1777, and it and `m.npy` were the user's. Another user locked a file `.m.npy.partial-x` there, and touched it each second. The user's run waited without a word until he stopped, and then wrote the right values.

**Cause.** Runs that write one file take turns, and only one that stands still loses its turn. `Rivals::any_is_busy` passes over the files of `is_strangers`, which nobody is to the folder's owner. Other formats than HDF5 were safe from this until they too took turns.

**Fix.** None yet. To pass over all other users there would remove the drafts of a colleague who has a right to write that name, as he has while the file is his or does not exist. So a cure can cover only a file that is already yours.

**Closed by** [writing once](../write-once.md). Only HDF5 files have turns, and nobody is waited for who could not replace the file.

**Test.** `test_no_run_waits_for_a_user_who_could_not_replace_the_file` in `tests/files/test_replacing.py`.

**Found by** a tester of the fix of [job_removes_a_living_jobs_draft_of_a_piece](job_removes_a_living_jobs_draft_of_a_piece.md).
