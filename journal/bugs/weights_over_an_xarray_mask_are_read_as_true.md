# Weights over an xarray mask were read as True

**Showed.** The variable kept `dtype = "bool"`.

**Cause.** That attribute was not known.

**Fix.** It goes when the type changes. `actual_range`, which was stale too, always goes.

**Cost.** None.

**Test.** `test_attributes_that_described_the_old_values_go` in `tests/files/test_updates_in_place.py`.

**Found by** a search of 074b70fd.
