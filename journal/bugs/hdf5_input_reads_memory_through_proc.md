# A stranger's HDF5 input read the memory files of the user's processes

**Showed.** Its external storage was `/proc/PID/fd/N`, and the result held what was in that file in memory, with status 0. A job's key is in such a file
while `ssh` starts a node, and so are the arrays that workers share. A removed file was read likewise.

**Cause.** Such a file has the mode 777 and a made-up path below `/`, so anybody seemed able to read it.

**Fix.** `can_read` in `base/files/audience.cpp` also asks that the path lead to that very file.

**Cost.** One `lstat` for each file that a stranger's file or link leads to.

**Test.** `tests/files/test_hdf5_links.py`: `test_a_strangers_file_leads_to_nothing_that_only_the_users_processes_hold`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
