# Two backups spliced the log

**Showed.** A directory and a scratch in which a tunable was changed differently printed lines of both, with status 0.

**Cause.** The checkpoint's changes were merged into the directory's, whatever the log rested on.

**Fix.** A checkpoint that lacks or contradicts a change that was made is refused. So is one with a further change, if the log or the outputs reach beyond its place.

**Cost.** None.

**Test.** In `tests/launch`, test_histories.py: `test_a_directory_does_not_go_on_from_the_checkpoint_of_another_history`.

**Found by** a search of 074b70fd.
