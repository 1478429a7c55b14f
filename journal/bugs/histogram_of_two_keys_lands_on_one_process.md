# A histogram of two keys landed on one process

**Showed.** With nine samples of ten in one bucket, one of 8 processes received nearly all the updates.

**Cause.** Sums into an array that is stored sparsely travelled one by one.

**Fix.** Each tile adds up one statement's terms for an element, in 64 bits, before they travel. That depends on the tiles and not on the workers or on saves,
so it keeps the rule of bits.

**Cost.** One more sort of each tile's terms. An `f32` term travels as a double.

**Test.** `test_a_common_bucket_is_added_up_before_it_is_sent` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** the independent review of 7604032.
