# `dot_product_test` passed a wrong transpose

**Found by.** A search of 074b70fd.

**Showed.** It gave 0 for a stacked system whose transpose read `y.0` in place of `y.1`, and for one with a stray `conj`.

**Cause.** Its noise depended only on the index, so it was the same in every field, and had no imaginary part.

**Fix.** Each field, and the imaginary parts, have their own stream. Generic code had no way to tell fields apart, so the library alone has `field_number()`.

**Cost.** None.

**Test.** `tests/library/test_outcomes.py`.
