# `examples/sparse_inversion.tsl` diverged on differences

**Showed.** If each datum is a difference of two unknowns, the model was NaN or huge, with status 0.

**Cause.** The power method that sets the step started from a flat vector, which is there an eigenvector of the least eigenvalue.

**Fix.** It also starts from noise, and takes that estimate if it is over 5% larger. Otherwise no bit changes; a first fix changed those of every run.

**Cost.** Twenty more pairs of products.

**Test.** In `tests/examples/test_examples.py`: `test_sparse_inversion_of_differences`, `test_sparse_inversion_of_rays_that_cross_no_cell`, and
`test_sparse_inversion_keeps_the_step_of_a_flat_start_that_is_nearly_right`, which the first fix fails.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
