# One array for two `inout` parameters lost an update

**Showed.** After `vx = vz = np.zeros(n)`, only the changes to `vz` came back.

**Cause.** Both results were copied into the one array.

**Fix.** `inout` arrays that share memory are refused before the call, as they are in a program.

**Cost.** None.

**Test.** `test_inout_arrays_are_checked_before_the_call` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
