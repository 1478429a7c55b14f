# A stranger's file at a free path on a machine was loaded or read

**Showed.** Alice submits from her `/scratch/alice`, which is on the login machine's own disk. Another user makes that folder on a compute machine. His `ray.so` ran as Alice, and his input chose her answer.

**Cause.** A machine took whatever lay at the submitter's path. Copies were compared only with one another, and libraries only after they had been loaded.

**Fix.** The job lists, for each library and input that the program names, the other users who own a link on its path or an entry of a shared folder there (`files::guests_on`). A machine that finds any other refuses before it opens the file.

**Cost.** A copy that a colleague has staged in a shared folder of each machine is refused unless the submitter's is his too. So is his library there, if the submitter has none at that path.

**Test.** `test_a_path_that_is_free_on_a_machines_own_disk_is_not_his_to_fill` in `tests/files/test_other_users.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
