# A histogram combined over a named region was not spread

**Found by.** A search of 074b70fd.

**Showed.** With `for b in Bins` in `combine`, one of 64 processes received 80 MB, against 0.6 MB with `for b in 0..bins`.

**Cause.** A loop over all the indices was known only by a range written in place.

**Fix.** The names of constants are followed to their definitions.

**Cost.** None.

**Test.** `tests/at_scale/test_crowding.py`.
