# Units of one capital become a row (open)

**Found by.** A check of a fix.

**Showed.** Below a header, `unit,,K,V` is read as a row of NaN. So it was in 0.2.0.

**Cause.** A cell of one capital passes for a flag, also in the first line below the header.

**Fix.** **Not fixed,** and nothing was tried.

**Cost.** None yet.

**Test.** In `tests/files/test_open_lines_of_units.py`, expected to fail.
