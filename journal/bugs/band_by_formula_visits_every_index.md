# A band made by a mask visited every index

**Showed.** Three million nonzeros took minutes.

**Cause.** The sweep that keeps only nonzeros went through every block, whatever the mask.

**Fix.** Each sweep that stores to a sparse array skips the boxes where interval arithmetic on its mask and branches shows that it stores nothing and cannot fail (`plan/support.h`).

**Cost.** About a hundred indices are still visited for each row of a thin band. Bounds that are read from arrays [came later](band_between_arrays_visits_every_index.md).

**Test.** `test_a_band_visits_only_its_indices` in `tests/at_scale/test_ordinary_spellings.py`, and other spellings in `tests/sparse/test_staying_sparse.py`.

**Found by** the independent review of 7604032.
