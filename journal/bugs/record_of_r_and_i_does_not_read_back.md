# Record of r and i does not read back

**Showed.** Records with the fields `r` and `i` could not be read from HDF5.

**Cause.** h5py stores complex numbers so, and the reader always took them for those.

**Fix.** The declaration decides.

**Cost.** None.

**Test.** `test_the_declaration_tells_a_record_of_r_and_i_from_a_complex_number` in `tests/files/test_chosen_datasets.py`.

**Found by** a search of 074b70fd.
