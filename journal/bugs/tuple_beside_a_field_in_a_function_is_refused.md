# Some tuples beside a record were refused

**Found by.** A check of [a fix](../names-and-fields-once.md).

**Showed.**
- In a function that has an index of one field, `x[k] * (1, 2)` and `x[k] * other_record[k]` gave a tuple. A store refused it, and a sum gave a tuple in place of a number. 0.2.0 ran them.
- `(0, b) * m` was refused if `b` had fewer dimensions than the first field.

**Cause.** In the first, nothing remembered that `x[k]` is one field's number. In the second, the error came before the tuple was seen to be shared out.

**Fix.** A tied function follows what takes its field's elements, also through names and calls (`taken_by`). A tuple or a record beside those gives that field's part, as it does in the statement.
A call counts as one field's if it takes any, and no longer by what it could see. In the second case, typing tries again with the tuple as separate arrays.

Sharing out the function's result was rejected: it would also take apart a pair that is meant for one element.

**Cost.** Such a formula is checked twice more. A tuple that is computed from the index, as in `x[c] * c`, still goes whole to the field.

**Test.** `test_these_tuples_too_are_shared_out` in `tests/language/test_records.py`, and those of [the weights](top_level_weights_mix_fields_in_a_generic_function.md).
