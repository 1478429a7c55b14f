# A record's mask was fixed only for its first field

**Showed.** In `[R where g > 0] step = misfit(m, g)` the second field's mask read `g` after the call.

**Cause.** The prefix and its statement were checked together, once for each field, and the call was emitted with the first.

**Fix.** The prefix is checked for all the fields first. One test then fixes all their masks and regions. So a masked block works too.

**Cost.** A mask that reads the target is stored first, which costs a pass.

**Test.** `tests/language/test_records.py`: `mask_before_call`, `mask_of_a_block`.

**Found by** a search of 074b70fd.
