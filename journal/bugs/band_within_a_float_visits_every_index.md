# A band whose width was a float visited every index

**Showed.** `where abs(i - j) < w` with `w = 1.5` never ended on a matrix of 10^12 elements.

**Cause.** A sweep's support knew only ints.

**Fix.** It also compares `f64`s that are made by correctly rounded operations. An infinity, a NaN or a subnormal rules nothing out.

**Cost.** None.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_formula_is_visited_only_within_its_bounds` and `test_bounds_of_floats_allow_for_what_is_no_number`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
