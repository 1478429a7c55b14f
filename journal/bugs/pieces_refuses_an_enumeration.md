# `--pieces` refuses an enumeration

**Found by.** A check of a fix.

**Showed.** Fitting integers of over 1 MB are refused after the work. 0.2.0 wrote them, and lost the names.

**Cause.** A virtual dataset cannot keep the type, and workers choose pieces without looking at the old file. A resizable dataset likewise becomes fixed.

**Not yet fixed.** Only the message was corrected.

**Test.** An expected failure in `tests/files/test_limits_of_formats.py`.
