# A look-up down columns copied them whole

**Found by.** A check of that change.

**Showed.** `B += A[int(h * slope[k]), k]` reads a twentieth of each column. With an `A` of 128 MB, one process held 151 MB, and the larger of two 301 MB. The copy was fetched again whenever `A` had changed.

**Cause.** A dense table [need not be affordable as a whole](../remembered-rows.md), on the ground that a tile has that much of the array already. That holds for a tile's own rows, but columns run through other tiles.

**Fix.** `can_look_up` also estimates how the array is cut. Lines that cross a cut are held only if they are at most eight times the reads, and are otherwise gathered. Putting back the old limit on all tables would have made stacks of traces 7 to 60 times slower, by that entry's figures.

**Cost.** Between 8 and 64 elements for each read, a gather may be slower than the copy was. That was not measured.

**Test.** `tests/at_scale/test_open_crowding.py`: `test_a_look_up_that_reads_a_twentieth_of_each_column`.
