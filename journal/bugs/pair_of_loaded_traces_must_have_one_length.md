# A pair of loaded traces had to have one length

**Showed.** `let (a, b) = (load(first), load(second))` stopped if the lengths differed. So did `(a, b) = (2 * a, 2 * b)` on arrays of two lengths.

**Cause.** Regions of which nothing was known were taken to be meant as one.

**Fix.** Regions are one only if they evidently are. A call's result counts with the formula of its region, if it has one. Targets over different regions are assigned one by one.

**Cost.** A pair of results whose regions are equal only by chance needs its type before `sum` or `print`.

**Test.** `tests/language/test_records.py`: `results_of_two_lengths`, `targets_of_two_lengths`.

**Found by** a search of 074b70fd.
