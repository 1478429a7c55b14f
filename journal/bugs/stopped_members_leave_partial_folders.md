# Stopped members left hidden folders

**Found by.** A search of 16550526.

**Showed.** Each stop of a job on one machine left a copy of each file that a running member had read back.

**Cause.** The command swept only the folders that a worker had named, and members name none.

**Fix.** It also sweeps those that the program is known to write in.

**Cost.** None.

**Test.** `test_a_stop_leaves_no_copy_of_what_members_have_read_back` in `tests/launch/test_one_machine.py`.
