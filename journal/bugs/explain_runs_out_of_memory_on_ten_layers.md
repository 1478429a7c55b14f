# `explain` ran out of memory on ten layers

**Found by.** A search of 074b70fd.

**Showed.** Ten regions, each the strip `of` the one before, took over 3 GB.

**Cause.** `Sizes` put a whole copy of a region's definition in place of each use, and each strip uses the one before six times.

**Fix.** A definition of over 500 nodes is replaced by a plain box of its estimated extents. `Sizes` gives only estimates.

**Cost.** None.

**Test.** `tests/runtime/test_runaway_work.py`.
