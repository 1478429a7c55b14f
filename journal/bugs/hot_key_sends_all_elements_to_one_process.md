# A common key sends all its elements to one process

**Still open.** No fix has been tried yet.

**Showed.** On 64 tiles, a keyed top-k sends one process the whole data set.

**Cause.** The choice between states and elements assumes that keys are even.

**To try.** Choose by the counts of the keys, which depend only on the data and the tiles.

**Test.** `test_the_elements_of_a_common_key_are_not_gathered` in `tests/at_scale/test_ordinary_spellings.py`, which is expected to fail.
