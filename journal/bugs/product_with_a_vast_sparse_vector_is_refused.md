# A product with a vast sparse vector is refused

**Still open.** No fix has been tried yet.

**Showed.** It runs only if the user guesses a larger `--tiles`.

**Cause.** A tile's elements are numbered in 32 bits, also where the vector is sparse.

**To try.** Number only the blocks that are touched, or make the product a query.

**Test.** `test_a_product_with_a_vast_sparse_vector_needs_no_more_tiles` in `tests/at_scale/test_ordinary_spellings.py`, which is expected to fail.
