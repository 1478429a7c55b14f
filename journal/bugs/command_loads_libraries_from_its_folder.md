# The command loaded libraries from its own folder

**Showed.** A copy of `tessel` in `/tmp` ran another user's `/tmp/libz.so.1`, or his library for an `extern` with a bare name. A copy of a package's `bin/tessel` in `/scratch/alice` ran his `/scratch/lib/tessel/tessel`.

**Cause.** The program had the RPATH `$ORIGIN`, for the packages' sake, and their launcher believed whatever lay at `../lib`.

**Fix.** There is no RPATH. The launcher gives the loader the package's folder, as it already did on old systems, if that belongs to the launcher's owner or to root.

**Cost.** One `stat` more when a package's command starts. `ps -f` shows the loader in its command line.

**Test.** `test_a_copy_of_the_command_loads_nothing_from_beside_itself` in `tests/files/test_other_users.py`, and `test_a_copy_of_the_command_runs_nothing_that_a_stranger_put_near_it` in `tests/install`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
