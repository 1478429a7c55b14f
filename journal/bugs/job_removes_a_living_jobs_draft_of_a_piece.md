# A job removed the draft of a piece that another was writing

**Showed.** Three jobs wrote `m.h5` with `--pieces` at once, on one machine that did not share the submitter's directory. One in ten ended with status 75, because a hidden file "was removed while it was in use". No value was wrong.

**Cause.** Such jobs do not take turns, and the one that delivered first took every draft in the folder for what a killed run had left.

**Fix.** A draft stays if it is another job's and its maker's lock is on it (`Temporary::is_living_rivals`). Unlike an output's, it can do no harm if its maker wakes late, since a piece is named by its contents.

**Cost.** A frozen job's drafts stay until it ends, or until a write after its death. On a file system without locks nothing has changed.

**Test.** `tests/files/test_pieces.py`: `test_nor_does_it_fail_if_that_happens_while_it_writes_a_piece`.

**Found by** a tester of the fix of [a race among old pieces](piece_is_rewritten_just_before_its_removal.md).
