# A cube read with `iline=` cannot take a copy's geometry

**Found by.** A check of a fix.

**Showed.** Writing it over a copy of its own SEG-Y file is refused for its shape. 0.2.0 wrote it, with new headers.

**Cause.** Only the very file that was read is judged by its count of traces, and an output takes no `iline=`.

**Not yet fixed.** Nothing was tried.

**Test.** An expected failure in `tests/files/test_partial_updates.py`.
