# One tile held all the nonzeros

**Showed.** With rays crowded into a small part of a large grid, `nonzero_imbalance` was 32 on 32 tiles.

**Cause.** Cells were priced so high that a tile with all the nonzeros and few cells counted as evenly loaded.

**Fix.** No tile keeps more than six times the mean, whatever its cells; the rest are displaced.

**Cost.** Such operators' products take one more exchange.

**Test.** `test_crowded_rays_are_shared_out` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** the independent review of 7604032.
