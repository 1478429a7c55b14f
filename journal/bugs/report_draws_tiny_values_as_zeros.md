# The report drew tiny values as zeros

**Showed.** A large array of 1e-60 was blank.

**Cause.** Large samples were stored in single precision.

**Fix.** They stay in double precision if their largest value does not suit single.

**Cost.** Such a sample takes twice the bytes.

**Test.** `tests/report/test_report.py`: `test_a_large_array_of_tiny_values...`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
