# A run removed the hidden file of another that was still writing

**Showed.** Of two runs that wrote `m.npz` at once, one ended with status 75 and "cannot write m.npz: No such file or directory". The other succeeded.

**Cause.** A write took every `.NAME.partial-*` for what a killed run left. Only writes to HDF5 files took turns. It hit every other format, on one machine too.

**Fix.** Writes of all formats take turns in the same way (`Temporary::take_turn`). Merely sparing a living run's file would have let a frozen run wake, and undo a later one's write.
A draft without a name waits too, but holds nobody up until it gets one.

**Cost.** Runs that write one file wait for each other. Behind another job that is frozen in its write, that takes a minute, and a second for each 10 MB, as for HDF5; so it does once behind a dead job's file, if that is a colleague's
or the file system has no locks. The last pass over an `.npz` shows no progress, so one that lasts longer than that can still lose its turn.

**Test.** `tests/files/test_replacing.py`: `test_runs_that_write_one_file_of_another_format_at_once_both_succeed`, and the next. The first used to hold one run until the other had ended, which is what a frozen run looks like.
It now holds it until the other is seen to wait, or has ended.

**Found by** a tester of earlier fixes.
