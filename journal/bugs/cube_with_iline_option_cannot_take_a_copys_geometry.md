# A cube read with `iline=` cannot take a copy's geometry

**Found by.** A check of a fix.

**Showed.** Writing it over a copy of its own SEG-Y file is refused for its shape. 0.2.0 wrote it, with new headers.

**Cause.** Only the very file that was read is judged by its count of traces, and an output takes no `iline=`.

**Fix.** An array fits a SEG-Y file if the reader's own code could read it from there, with the line numbers at the standard's bytes or at those of any of the program's readings. That also lets `[Shots, Grid]` be written back, which was refused.

**Cost.** None.

**Test.** `tests/files/test_partial_updates.py`.
