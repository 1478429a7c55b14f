# A generic taper took the size of all the fields

**Showed.** `[i in R] y = x * (i + 1) / size(R)` was stretched over the sum of the lengths.

**Cause.** `size` of a group is its total, wherever it stands.

**Fix.** Under brackets that run field by field it is refused, with both cures.

**Cost.** Newly refused, also where the total was meant.

Not chosen: the field's own size. `[R] y = x - sum[R](x) / size(R)` was right, and would silently have become wrong.

**Test.** `tests/language/test_records.py`: `size_under_a_prefix`, `size_of_one_field`.

**Found by** a search of 074b70fd.
