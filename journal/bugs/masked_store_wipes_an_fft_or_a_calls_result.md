# A masked store wiped the result of a transform or a call

**Showed.** The manual's low-pass filter gave all zeros, with status 0, from 65,536 elements. So did one masked store to the result of a function that has two `return`s or recurses.

**Cause.** `lower/storage.cpp` took an array to be all zeros before its only store, and the store then replaced the whole array by its nonzeros. But transforms and calls also give arrays values.

**Fix.** An array is made by a masked formula only if it is declared as zeros, and no statement but that store and outputs names it. New kinds of statement count as filling it.

**Cost.** None.

**Test.** `tests/language/sparse/masked_store_keeps_other_values.tsl`.

**Found by** the independent review of 7604032.
