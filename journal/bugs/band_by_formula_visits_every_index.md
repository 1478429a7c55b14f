# A band made by a mask visits every index

**Still open.** No fix has been tried yet.

**Showed.** Three million nonzeros take minutes.

**Cause.** The sweep that keeps only nonzeros goes through every block, whatever the mask.

**To try.** Skip the blocks that the mask's bounds exclude.

**Test.** `test_a_band_visits_only_its_indices` in `tests/at_scale/test_ordinary_spellings.py`, which is expected to fail.
