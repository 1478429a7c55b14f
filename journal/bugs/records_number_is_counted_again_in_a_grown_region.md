# A record's number was counted again in a grown region

**Found by.** A search.

**Showed.** `sum[grow(R, 2)](x)` counted a field that is a number five times, in spite of `border 0`. No release had this.

**Cause.** A number is read without a subscript, and has no border.

**Fix.** It is refused at any region but its own, as its shifts and such stores already were. The message says to declare an array.

**Cost.** `shrink(R, 1)` is refused too.

**Test.** `test_refusal` in `tests/language/test_second_records.py`.
