# `job.operator` changed or wrapped the solver's vector

**Showed.** A function whose array is `inout` overwrote the vector that SciPy passed, and 2^32 + 1 became 1 for an array of `i32`.

**Cause.** The vector was cast by NumPy, and not copied if it had the right type.

**Fix.** It is copied for an `inout` parameter, and only floats are rounded.

**Cost.** That copy.

**Test.** `tests/python/test_exact_results.py`: `test_an_operator_neither_changes_nor_wraps_its_vector`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
