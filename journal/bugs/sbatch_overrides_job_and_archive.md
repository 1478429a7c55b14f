# The sbatch script ignored the user's `--job` and `--archive`

**Showed.** With `--job DIR` the script used a directory of its own, so a job that was to resume began again from the start. With `--archive DIR` nothing was put there. Neither was said.

**Cause.** It put its own two options after the user's, and the last counts.

**Fix.** Its own come first, and it watches whichever directory the user has named.

**Cost.** None.

**Test.** `test_the_users_own_directory_and_archive_are_used` in `tests/launch/test_sbatch.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
