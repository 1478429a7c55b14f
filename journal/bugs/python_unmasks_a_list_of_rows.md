# Masks were lost in lists and values

**Showed.** Fill values of 1e37 were computed with, and a masked element became 0.

**Cause.** Three conversions each tested for a mask in their own way, or not at all.

**Fix.** `values.as_array` is the one conversion, and looks through lists and fields. Masked integers that no float holds are refused.

**Cost.** None.

**Test.** `test_masks_are_kept_in_lists_and_values` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
