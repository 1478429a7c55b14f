# Open: a stray key at a zero of a vast array may go unreported

**Showed.** Over more than 2^30 indices, a sum whose key follows them all, as `int(20 * abs(x[i] - x[j]))` does, gives no error if the key is outside only at zeros. Its results are right.

**Cause.** Only evaluating an arbitrary key everywhere can find that.

**Fix.** None. That was tried, and right programs never ended: `keyed_sum_of_a_vast_array_never_ends`.

**Cost.** None.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_any_key_outside_is_an_error_at_a_zero_of_a_vast_array`, which is expected to fail.
