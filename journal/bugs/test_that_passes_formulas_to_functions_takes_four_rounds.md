# A test that passed formulas to functions took four rounds

**Found by.** A search of 074b70fd.

**Showed.** `rms(t - observed) < tol or worst(t - observed) < tol` took a round for each function.

**Cause.** The formula is stored in a temporary array, and nothing that writes an array left a branch.

**Fix.** An array's declaration and the sweep that fills it move with the reduction, if that sweep cannot fail and reads a dense array as large.

**Cost.** None.

**Test.** `tests/at_scale/test_spellings_of_tests.py`.
