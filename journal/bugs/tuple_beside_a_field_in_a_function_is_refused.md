# Open: some tuples beside a record are refused

**Found by.** A check of [a fix](../names-and-fields-once.md).

**Showed.** No value is wrong.
- In a function that has an index of one field, `x[k] * (1, 2)` and `x[k] * other_record[k]` give a tuple, which the statement refuses. 0.2.0 ran them, if every field could be read at `k`.
- `(0, b) * m` is refused if `b` has fewer dimensions than the first field, or has them in another order.

**Cause.** In the first, `x[k]` is one field's number, so nothing shares the tuple out. In the second, the error comes before the tuple is seen to be shared out.

**Not fixed.** Sharing out the function's result would also take apart a pair that is meant for one element. Multiply in the statement, and write `m * (0, b)`.

**Test.** `test_these_tuples_too_are_shared_out` in `tests/language/test_records.py`, which is expected to fail.
