# Iterations that were given up left their files

**Showed.** With `--accept-older` and a change, the outputs mixed two histories.

**Cause.** Each new keeper forgot how far the published writes reached.

**Fix.** The publisher's log has each write's iteration, and a change follows them all. A test had expected the change at iteration 0 here, and now expects it after the published files.

**Cost.** The change comes later.

**Test.** In `tests/launch`, test_histories.py: `test_a_change_after_a_kill_follows_every_published_file`.

**Found by** a search of 074b70fd.
