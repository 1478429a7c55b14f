# A member's bits depended on which member had run before it

**Showed.** Members that built their own sparse matrices gave other bits on every rerun.

**Cause.** A worker keeps the engine of a one-tile member, and so its layouts. The first matrix chose the size of its rows' blocks by its count of nonzeros, and later members' sums were grouped by those blocks.

**Fix.** Such an engine's registry takes no offers, so a layout follows from its region alone. [The other options](../what-workers-keep.md).

**Cost.** A one-tile member no longer gets the small blocks that keep a rectangular matrix in cache between its two products. Its last bits may differ from 0.2.0's.

**Test.** `test_a_members_bits_do_not_show_which_matrices_came_before` in `tests/runtime/test_what_is_kept.py`.

**Found by** a search of 074b70fd.
