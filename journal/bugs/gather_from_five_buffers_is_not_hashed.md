# A flip in the distances of a gather goes unnoticed if its table goes round five buffers or more

**Open.**

**Shows.** A loop reads `u0[at[i]]` on several processes, and ends with `u3 = u2; u2 = u1; u1 = u0; u0 = next`. One bit that flips in a worker's list of distances changes the answer, with status 0.
With four or five levels, 14 of 20 flips did so. With one to three, all 30 were noticed. In sound memory all 50 answers were right.

**Cause.** `PickedRows::shift_distances` keeps a list for each of at most four buffers. At any other buffer it opens the seal and shifts a list, and data that is opened so often is seldom hashed. But the list is never derived again, so a flip lasts.

**A cure, untried.** Hash the distances as they would be without a shift, which needs only one list for any number of buffers.

**Test.** `tests/faults/test_flipped_bits.py::test_so_are_those_into_a_table_that_goes_round_several_buffers[6]`.

**Found by** trying [the fix for two buffers](../checking-memory.md#two-gaps-that-a-later-trial-found).
