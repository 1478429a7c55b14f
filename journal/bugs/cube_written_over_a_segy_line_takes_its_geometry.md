# A cube that replaced a SEG-Y line took its geometry

**Showed.** It then read back as a line. No release had this.

**Cause.** Any file with as many traces was thought to fit, since its line numbers might be in other bytes.

**Fix.** That is assumed only if the program has read the file.

**Cost.** None.

**Test.** `test_a_cube_does_not_take_the_geometry_of_a_line` in `tests/files/test_updates_in_place.py`.

**Found by** a check of a fix.
