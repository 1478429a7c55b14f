# A pair in a tied function was shared out, and then filled a pair

**Found by.** A check of [our fix](tuple_beside_a_field_in_a_function_is_refused.md).

**Showed.** `var s = (0.0, 0.0); s += x[k] * (3.0, 4.0)` added one weight to both parts. With a written type or three parts it was refused. No release had this.

**Cause.** Every tuple beside the field's element was shared out, whatever the result went into.

**Fix.** It stays whole if it does not suit the fields, or if a target, a pattern or a written type asks for a tuple.

**Cost.** None.

**Test.** `local_pairs` in `tests/language/test_second_records.py`.
