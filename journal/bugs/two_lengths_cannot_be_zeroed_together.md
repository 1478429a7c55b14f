# Arrays of two lengths could not be zeroed together

**Showed.** `(a, b) = (0, 0)` stopped the run.

**Cause.** Targets were assigned one by one only if the value had arrays.

**Fix.** So they are for a tuple of values.

**Cost.** None.

**Test.** `tests/language/test_records.py`: `numbers_for_two_lengths`.

**Found by** a check of the fix of `pair_of_loaded_traces_must_have_one_length`.
