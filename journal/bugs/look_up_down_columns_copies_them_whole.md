# A look-up down columns copies them whole (open)

**Shows.** `B += A[int(h * slope[k]), k]` reads a twentieth of each column. With an `A` of 128 MB, one process holds 151 MB, the larger of two 301 MB, and the largest of eight 200 MB. The copy is fetched again whenever `A` has changed.

**Cause.** A dense table [need not be affordable as a whole](../remembered-rows.md), so the look-up is not made a gather. Nothing compares the table's size with the number of reads.

**Not fixed,** for lack of time. Putting back the old limit on tables would make stacks of traces 7 to 60 times slower, by that entry's figures. The choice needs both counts.

**Test.** `tests/at_scale/test_open_crowding.py`: `test_a_look_up_that_reads_a_twentieth_of_each_column`, expected to fail.

**Found by** a check of that change.
