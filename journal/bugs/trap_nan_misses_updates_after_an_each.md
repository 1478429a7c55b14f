# `--trap-nan` missed updates after an `each`

**Found by.** A search of 074b70fd.

**Showed.** `a = sqrt(b) + a` made NaNs unnoticed, if any `each` before it changed any array.

**Cause.** One flag, never cleared, made every later update count as a member's total, of which only the second operand was tested.

**Fix.** The stores to a member's totals are found by following the body of each `each` through its calls. Of those, every part that does not read the total is tested.

**Cost.** None.

**Test.** `tests/runtime/test_nan_traps.py`.
