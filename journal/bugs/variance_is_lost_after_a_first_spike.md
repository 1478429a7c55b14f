# The variance was lost after a first spike

**Showed.** By key it was wrong by 0.6% at 30 million elements.

**Cause.** Sums were taken about the first element for ever.

**Fix.** Welford's update, on the distances from that element.

**Cost.** A division for each element.

**Test.** `tests/library/test_reductions.py`: `test_a_first_spike_does_not_swamp_a_long_variance`.

**Found by** the independent review of 7604032.
