# `examples/sparse_inversion.tsl` diverged on differences

**Showed.** If each datum is a difference of two unknowns, the model was NaN or huge, with status 0.

**Cause.** The power method that sets the step started from a flat vector, which is there an eigenvector of the least eigenvalue.

**Fix.** It also starts from noise, and takes that estimate if it is over 5% larger. Otherwise no bit changes; a first fix changed those of every run.

**Cost.** Twenty more pairs of products.

**Test.** `test_sparse_inversion_of_differences` in `tests/examples/test_examples.py`.
