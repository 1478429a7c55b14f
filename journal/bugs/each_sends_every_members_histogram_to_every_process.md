# An `each` sent every member's histogram to every process

**Showed.** 128 members each added 2,000 picks to `var counts: int[100_000]`. Every process received 100 MB.

**Cause.** A member's report held the whole of each total. Reports go to rank 0, which passes them all, uncombined, to every process.

**Fix.** A report holds only the words that are no longer the total's identity (`add_total` in `members/changes.cpp`), as the manual says. The receiver restores the whole value, so no bit of a result changes. The case now takes 4.0 MB, against 3.1 with a distributed array.

That did nothing for members that fill most bins. Floating-point totals must combine in the members' order, so teams cannot add up their own first.
A total of over 4 KB is now cut into slices while the loop lasts (`members/slices.h`). Each tile applies all members' parts of its slices in order, and the workers join them at the end.

**Cost.** Eight bytes more for each scalar total of a member, and one gathering at the loop's end. Checkpoints hold reports in the new form; only the build that wrote one resumes from it.

**Test.** `tests/at_scale/test_members_totals.py`; and the first in `tests/faults/test_what_members_save.py`.

**Found by** a search of 074b70fd.
