# An `each` sent every member's histogram to every process (open for full ones)

**Showed.** 128 members each added 2,000 picks to `var counts: int[100_000]`. Every process received 100 MB.

**Cause.** A member's report held the whole of each total. Reports go to rank 0, which passes them all, uncombined, to every process.

**Fix, in part.** A report holds only the words that are no longer the total's identity (`add_total` in `members/changes.cpp`), as the manual says. The receiver restores the whole value, so no bit of a result changes. The case now takes 4.0 MB, against 3.1 with a distributed array.

**Still open.** If members fill most bins, every process still receives them all. Floating-point totals must combine in the members' order, so teams cannot add up their own first.
The cure is to keep a large total as a distributed array during the loop, which a user can do by declaring it `[0..n] int`. There was no time for that.

**Cost.** Eight bytes more for each scalar total of a member. Checkpoints hold reports in the new form; only the build that wrote one resumes from it.

**Test.** `tests/at_scale/test_members_totals.py`; and `test_full_histograms_that_members_add_up` in `test_open_crowding.py`, expected to fail.

**Found by** a search of 074b70fd.
