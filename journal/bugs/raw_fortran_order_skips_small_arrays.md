# Fortran order skipped small arrays

**Showed.** A raw file in `fortran` order was scrambled when read into `f64[3]`.

**Cause.** Only the region's dimensions were reversed.

**Fix.** The strides are those of the whole shape, as for `.npy`.

**Cost.** Newly refused: writing such an array as `fortran`, which was written row-major.

**Test.** `tests/files/test_raw.py`: `test_fortran_order_includes_the_dimensions_of_an_element`.

**Found by** the independent review of 7604032.
