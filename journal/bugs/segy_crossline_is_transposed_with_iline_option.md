# One SEG-Y crossline was transposed with `iline=`

**Showed.** A file of one crossline was read as one inline if its line numbers were at other bytes.

**Cause.** Only the route through segyio had the rule for a single line.

**Fix.** `cube_by` has it too.

**Cost.** None.

**Test.** `test_a_single_line_is_inlines_by_crosslines_wherever_its_numbers_are` in `tests/files/test_segy_options.py`.

**Found by** a search of 074b70fd by a tester.
