# Crowded cells flood one process in every product (open)

**Shows.** A matrix is read first, and its long rows share a few neighbouring columns. One of 64 processes receives 30 times the mean in every product. The answer is right. Shuffling the columns avoids it.

**Cause,** as the search gave it. In `data/sparse/placing/placement.cpp`, `completed` weighs only the home side by its nonzeros, and cuts the other evenly. `estimate` adds up all tiles' remote slots, and so misses that one tile owns nearly all.

**Not fixed:** there was no time for an attempt. The other side should be cut by the slots that each tile would own. That changes layouts, and so the bits of sums.

**Test.** `tests/at_scale/test_open_crowding.py`: `test_products_whose_long_rows_share_their_cells`, expected to fail. One of its 16 processes receives 8 times the mean.

**Found by** a search of 074b70fd.
