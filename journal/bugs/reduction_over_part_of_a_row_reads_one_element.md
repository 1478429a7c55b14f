# A reduction over part of a row read one element

**Showed.** `a - mean[j in 0..2](a)` and `a - mean[shrink(Columns, 1)](a)` were all zeros.

**Cause.** A part of a region had no name, so `a` took all its indices from the statement.

**Fix.** The one rule in `check/implicit_index.cpp` (the manual's "Arrays without subscripts"): parts keep their dimension's name, `j` takes the place of the outer `j`, and a reduction is refused if such an array stands still and no input moves.

**Cost.** `mean[Early](a)`, for an unrelated `Early`, is refused.

**Test.** `tests/language/reductions/arrays_without_subscripts.tsl`, `tests/diagnostics/second_readings.tsl`, and the generator `tests/oracle/names.py`.

**Found by** the independent review of 7604032.
