# A checkpoint stayed out of the archive after room was made

**Showed.** A checkpoint did not fit, room was made, and the paused job was stopped. The archive stayed empty. No release had this.

**Cause.** [The mark that turns later writers away](failed_archive_keeps_the_shared_disk_full.md) never expired.

**Fix.** A writer removes it if the disk has room for all tiles, reckoned from its own.

**Cost.** The free space does not show a quota. So under one, a late writer may leave its share until the next attempt.

**Test.** `AnArchiveThatWasFullIsTriedAgain` in `tests/unit/checkpoint/copies_test.cpp`.

**Found by** a check of a fix.
