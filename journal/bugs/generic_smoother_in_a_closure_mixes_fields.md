# A generic smoother in a closure mixed the fields

**Showed.** `[i in R] y = total(i)`, with a nested function that captures `x`, still added all the fields together. So did `upto(x, last[i])`.

**Cause.** The first fix narrowed only arguments, and only if one followed the index itself.

**Fix.** `field_calls.cpp` narrows what functions have captured too. A call that has only an element at the index is refused, since `v / max(x)` would want all the fields.

**Cost.** That refusal.

**Test.** `tests/language/test_records.py`: `smoother_in_a_closure`, `element_of_one_field`.

**Found by** a check of the fix of `generic_smoother_mixes_a_records_fields`.

**Since then** [one rule](../names-and-fields-once.md#an-index-of-one-field) has replaced this fix.
