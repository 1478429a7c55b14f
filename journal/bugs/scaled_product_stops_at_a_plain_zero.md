# A scaled product stopped at a plain zero

**Showed.** In a loop, `sum(0.5 * K[i, j] * u[j])` stopped with a false error if K had an entry of 1e30 and u a zero, or if u had an infinity.

**Cause.** The test saw only the product of the two factors.

**Fix.** See [regrouped_product_underflows_unseen](regrouped_product_underflows_unseen.md): the term is computed as written.

**Cost.** As there.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_plain_zeros_and_infinities_have_not_left_the_range`.

**Found by** the independent review of 7604032.
