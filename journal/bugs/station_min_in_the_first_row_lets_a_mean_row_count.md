# A station MIN let a row of means count

**Found by.** A check of a fix.

**Showed.** A last row `Mean` was read as data if the first station was MIN. So was `Total for IU`.

**Cause.** Any statistic's word in the first row excused the others, and three words made a remark.

**Fix.** A word in capitals excuses nothing, and `for`, `of` or `in` makes a label.

**Cost.** None.

**Test.** `tests/files/test_doubtful_lines.py`.
