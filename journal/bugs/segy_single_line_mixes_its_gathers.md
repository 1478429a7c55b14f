# A single SEG-Y line with mixed gathers was read as a cube

**Showed.** With one inline or one crossline and several offsets, traces that were out of their order landed in another gather, with status 0.

**Cause.** The test of each trace's line numbers was skipped unless the cube had several lines each way.

**Fix.** One rule for all cubes: a number that tells the lines apart must be its line's, and any other as in the first line.

**Cost.** Such files are refused as cubes, and still read as traces by samples.

**Test.** `tests/files/test_segy.py`: `test_a_single_line_whose_gathers_are_mixed_is_no_cube`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
