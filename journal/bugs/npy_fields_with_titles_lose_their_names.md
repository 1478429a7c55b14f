# Fields of a `.npy` file that have titles lost their names

**Showed.** Records whose fields have titles were read into an array of `f64` as their first field, with status 0, and could not be read as records. And a Matrix Market value `+-2` was read as -2.

**Cause.** NumPy writes such a name as a pair, which was taken for an empty text. A leading `+` was dropped whatever followed.

**Fix.** The name is the second of the pair. `+-` is refused.

**Cost.** None.

**Test.** `tests/files/test_npy.py`: `test_a_field_with_a_title_is_known_by_its_name`; `tests/files/test_sparse_formats.py`: `test_malformed_matrix_market_is_refused`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
