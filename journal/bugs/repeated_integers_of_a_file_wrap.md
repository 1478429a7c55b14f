# Integers that a sparse file lists twice wrapped

**Showed.** Two entries of 2,000,000,000 at one place were read into an `i32` as -294,967,296, with status 0. SciPy gives 4,000,000,000.

**Cause.** Each entry was tested against the declared type, but not their total.

**Fix.** `Adder` counts each element's wraps up and down, and both ways of reading refuse a total that does not fit. One that only passes the limit on its way is right.

**Cost.** One more round when a sparse array of integers is read.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_integers_that_a_file_repeats_do_not_wrap`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
