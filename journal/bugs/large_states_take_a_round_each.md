# Large states take a round each

**Still open.** No fix has been tried yet.

**Showed.** Four histograms of 2,000 bins take four rounds.

**Cause.** Each is lowered in its own branch, which asks whether states or elements are fewer bytes, and nothing fuses across branches.

**To try.** Ask one question for neighbouring branches over one region.

**Test.** `test_large_histograms_share_a_round` in `tests/at_scale/test_ordinary_spellings.py`, which is expected to fail.
