# Python's lists lost their records' names, their masks and their integers' digits

**Showed.** All without a word:
- A list of named tuples was matched to a record by position, so `(z, x)` filled `x, z`.
- A NetCDF variable that was passed itself, not sliced, or masked rows in a `deque`, gave fill values of 1e37.
- `[2**60 + 1, 0.0]` was rounded on its way to an `int` input.

**Cause.** Only single values were searched for names, and only lists and tuples for masks. The rest was left to `numpy.asarray`.

**Fix.** `as_array` in `python/tessel/values.py` does all three for any sequence, and for whatever can make an array of itself.

**Cost.** A list that NumPy would round raises TypeError.
A small array of records is given as a list, and a tuple of them as a tuple.

**Test.** `tests/python/test_exact_results.py`: `test_records_in_lists_are_matched_by_name`, `test_a_netcdf_variable_keeps_its_mask`, `test_the_integers_of_a_list_are_not_rounded`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
