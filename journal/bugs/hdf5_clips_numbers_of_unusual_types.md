# HDF5 numbers of unusual types were clipped

**Showed.** A 128-bit integer of 2^70 was read as 2^63 - 1, and 2^300 in a float of four bytes with a long exponent as infinity, with status 0.

**Cause.** The library converts them to the nearest native type, and clips what that cannot hold.

**Fix.** It is told to fail instead.

**Cost.** None but those refusals.

**Test.** `tests/files/test_hdf5.py`: `test_numbers_of_more_range_than_their_native_type_are_not_clipped`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
