# A scaled tuple of profiles was read along the first

**Showed.** After `let (damp_x, damp_z) = dt * (sigma_x, sigma_z)`, `damp_z` was read along x if the sizes were equal.

**Cause.** Only a tuple that was the whole formula could be two arrays.

**Fix.** A formula that has joined such regions, and whose elements are tuples, is checked again with the arrays apart. Where only one array can be meant, as in `Pair(a, b)`, it loses the name of that dimension, so reading it by name is refused.

**Cost.** Such a formula is checked three times.

**Missed at first.** A tuple that stood before a group, as in `(a, b) + pair`. The random programs found it.

**Test.** `tests/language/test_records.py`: `scaled_profiles`, `returned_profiles`, `picked_profile`, `profiles_in_one_array`.

**Found by** a search of 074b70fd.
