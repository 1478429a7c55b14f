# A member's files were stored again every 25 trips

**Showed.** A member that wrote 128 MB of files in its `iterate` made the job store 39 GB. One that filled 96 MB of its own rows made it store 18.5 GB. No release had this bug.

**Cause.** [Copies of a member](../interim-saves.md) share their unchanged pieces, but all its files and lines were one piece. So was its row of an outer array.

**Fix.** Events are kept in runs that never change once they are long, and a row in the extents in which it was written.

**Cost.** None.

**Test.** `test_what_a_member_piles_up_is_stored_about_once_and_comes_back_whole` in `tests/faults/test_members_trips.py`.

**Found by** a check of a fix.
