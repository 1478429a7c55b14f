# A spread result of nothing was zeros

**Showed.** Over an empty region a large reduction gave zeros in place of its identity, if `identity` assigned all of `state` and also named one field.

**Cause.** `lower/strands.cpp` took such a statement to concern only the field that it named.

**Fix.** A step that uses `state` or `right` other than through a field is not split by field.

**Cost.** Such a state is combined whole.

**Test.** `tests/compiler/test_same_results.py`.

**Found by** the independent review of 7604032.
