# Histograms of crowded columns land on one process (open)

**Shows.** A histogram is made for each column of a sparse matrix whose nonzeros crowd in neighbouring columns. One of 64 processes receives over 40 times the mean. The answer is right. Shuffling the columns avoids it.

**Cause,** as the search gave it. In `data/sparse/queries/route.cpp` every tile has a state for most crowded columns, and sends it to the column's owner. Columns are cut evenly, as [for products](crowded_cells_flood_one_process_in_every_product.md), and nothing within a machine combines states on the way.

**Not fixed:** there was no time for an attempt.

**Test.** `tests/at_scale/test_open_crowding.py`: `test_histograms_of_crowded_columns`, expected to fail. One of its 16 processes receives 12 times the mean.

**Found by** a search of 074b70fd.
