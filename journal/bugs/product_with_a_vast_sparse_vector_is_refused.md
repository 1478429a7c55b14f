# A product with a vast sparse vector was refused

**Showed.** It ran only if the user guessed a larger `--tiles`.

**Cause.** A product sweeps all of its vector, and numbers a tile's elements in 32 bits, also where the vector is sparse.

**Fix.** A matrix with a side of over 2^30 elements on each tile is no operator, so its products are queries, which follow the nonzeros.

**Cost.** With a dense vector of 2^30 to 2^32 elements on each tile, such a product is a traversal, which is up to three times slower. A side whose length is computed from data is not known at launch, and can still be refused.

**Test.** `test_a_product_with_a_vast_sparse_vector_needs_no_more_tiles` in `tests/at_scale/test_ordinary_spellings.py`, and other spellings in `tests/sparse/test_staying_sparse.py`.

**Found by** the independent review of 7604032.
