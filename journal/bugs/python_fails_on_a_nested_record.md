# A record inside a returned record raised TypeError in Python

**Showed.** The call had run, and its result was lost to "iteration over a 0-d array".

**Cause.** The inner record was taken for an array.

**Fix.** `_value_of` in `python/tessel/resident.py` unwraps it.

**Cost.** None.

**Test.** `tests/python/test_exact_results.py`: `test_records_in_lists_are_matched_by_name`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
