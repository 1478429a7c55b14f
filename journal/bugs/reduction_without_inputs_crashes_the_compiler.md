# A reduction without inputs crashed the compiler

**Showed.** Used along a dimension, it killed `tessel run` and `tessel explain` with SIGSEGV.

**Cause.** `window_by_key` read the first input before it knew that the reduction was a sum.

**Fix.** It asks first. The other readers of a first input already did.

**Cost.** None.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_a_reduction_without_inputs_runs_along_a_dimension`.

**Found by** the independent review of 7604032.
