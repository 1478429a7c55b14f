# A nearly empty matrix was stored densely

**Showed.** Built from `= 0`, with a small block, by elements, by rows or by key, it was refused for 8 TB.

**Cause.** Storage was chosen by the form of the stores alone.

**Fix.** [Sizes overrule the form](../what-stays-sparse.md#sizes-overrule-the-form): they are worked out at launch, and a large array with few stores starts sparse. A store of zero outside all braces is no store.

**Cost.** A program is compiled again if new sizes change which arrays start sparse. The command reads the headers of the inputs that give regions their sizes. `job.json` has two more entries. Sums over such an array may round differently than they did. If a size is computed from data, only a matrix built in small pieces is recognised.

**Test.** `test_a_matrix_is_sparse_however_it_is_built` in `tests/at_scale/test_ordinary_spellings.py`, and other spellings in `tests/sparse/test_staying_sparse.py`.

**Found by** the independent review of 7604032.
