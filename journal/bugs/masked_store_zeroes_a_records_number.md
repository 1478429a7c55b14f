# A masked store zeroed a record's number

**Found by.** A search.

**Showed.** `[R where x < 0] x = 0` set a field that is a number to 0 where the mask was false. No release had this.

**Cause.** Such a store goes by way of an array of one element. The old value was copied into that under the mask, and copied back without it.

**Fix.** Both copies ignore the mask.

**Cost.** None.

**Test.** `number_outside_a_mask` in `tests/language/test_records.py`.
