# One damaged copy kept a stop from archiving

**Showed.** One bad byte in a tile's first copy left the archive without a whole checkpoint.

**Cause.** Only a tile's owner archived it.

**Fix.** After the halt, the coordinator asks every machine which shares of the last checkpoint it holds, and has each archived by one that can read it (`protocol/salvage.h`).

**Cost.** None. The archiving that is done each period still reads only the owner's copy, and tries again at a later save.

**Test.** `test_a_stop_archives_the_share_of_a_machine_that_does_not_see_the_archive` in `tests/faults/test_archive.py`, in which the owner fails for another reason.

**Found by** a search for new bugs.
