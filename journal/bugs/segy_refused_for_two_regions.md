# SEG-Y was refused for two regions

**Showed.** A file of traces by samples was refused for `[Shots, Grid]`.

**Cause.** An array of three dimensions always asked for a cube.

**Fix.** If traces and samples are the sizes of the two regions, the file is taken so.

**Cost.** None. Such a file still cannot give a `?`, since a cube would give another.

**Test.** `tests/files/test_segy.py`: `test_a_dimension_for_each_region`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
