# A product of sparse `f32` matrices added in `f32`

**Showed.** A diagonal element of A'A with three million terms was 3% out.

**Cause.** The row's accumulator, and the merging of a row that tiles share, were of floats.

**Fix.** Each term is an `f32`; totals are doubles until the tiles' parts are merged, and are rounded once.

**Cost.** Its results take 4 more bytes each until then, and are dealt out a second time.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_a_product_of_matrices_keeps_wide_totals`.

**Found by** the independent review of 7604032.
