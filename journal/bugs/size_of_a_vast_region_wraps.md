# The size of a vast region wrapped

**Showed.** `size` and `flatten` of 2^63 indices or more gave a wrong number.

**Cause.** Extents were multiplied as wrapping integers.

**Fix.** `size`, `flatten`, `unflatten` and `reshape` fail on such a region.

**Cost.** A check of a few multiplications, where numbers and `param`s do not show that the region is small enough.

**Test.** `tests/language/errors/size_of_a_vast_region.tsl` and `position_in_a_vast_region.tsl`.

**Found by** the independent review of 7604032.
