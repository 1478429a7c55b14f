# Open: a rare stray key at a zero of a vast array may go unreported

**Showed.** Over more than 2^30 indices, a sum whose key follows them all, as `int(20 * abs(x[i] - x[j]))` does, gave no error if the key was outside only at zeros. Its results are right. The same goes for a condition that fails.

**Cause.** Only evaluating an arbitrary formula everywhere can find that: the test's would have to factor a number.

**Fix.** In part. Where neither bounds nor a count can tell, 65,536 fixed, scattered indices are tried, which finds that case and nearly any that shows at one index in 10,000. A formula that reads a sparse array or has a reduction is not tried. Visiting all was tried, and right programs never ended: `keyed_sum_of_a_vast_array_never_ends`.

**Cost.** The sample's gathers, each time that such a statement runs.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_any_key_outside_is_an_error_at_a_zero_of_a_vast_array` passes, and `test_a_key_outside_at_one_zero_of_a_vast_array_is_an_error` is expected to fail.
