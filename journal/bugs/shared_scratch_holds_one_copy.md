# Two machines shared one store

**Showed.** Where `flock` does not reach other machines, both copies of a tile were one file, and the stopped job could not be resumed.

**Cause.** The lock was the only guard.

**Fix.** Before a node writes its hard state it reads it back, and fails if another has written since. A node writes it twice before it holds a copy, so of two
that share a store at most one gets that far. Known network file systems are refused earlier ([the file server](scratch_on_a_file_server_counts_twice.md)).
Also, a hard state that cannot be read is now an error, and not an older or an empty one.

**Cost.** Two small reads, up to three times an epoch.

**Test.** `test_machines_that_share_a_store_save_nothing` in `tests/faults/test_damage.py`; `Store.OfTwoThatShareADirectoryOnlyOneWritesTwice`.

**Found by** the independent review of 7604032.
