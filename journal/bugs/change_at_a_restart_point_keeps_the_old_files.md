# A change at a restart point left later files

**Showed.** After a kill and a change, the outputs mixed two histories.

**Cause.** One machine publishes at once, but the change fell at the point.

**Fix.** The change follows the frontier. After a stop or a failure, the later files are taken back. See [one history](../one-history.md).

**Cost.** With tunables, a sync before the first write of an iteration. A job that had printed its last lines needs its command twice.

**Test.** In `tests/launch`, test_histories.py: `test_a_change_after_a_kill_follows_every_published_file`.

**Found by** a search of 074b70fd.
