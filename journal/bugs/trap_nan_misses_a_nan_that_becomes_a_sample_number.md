# `--trap-nan` missed a NaN that became a sample's number

**Found by.** A search of 074b70fd.

**Showed.** `int(sqrt(t^2 - x^2))` silently gave sample 0.

**Cause.** Only the stored value was tested, and only if it had floats.

**Fix.** A computed float is also tested wherever it turns into an integer or a bool: in subscripts, masks, conditions and the inputs of reductions. `is_nan`, `is_finite`, `==` and `!=` are taken to expect a NaN. A loop's condition is tested on each trip; it had been tested once, before the loop.

**Cost.** More rounds, only under the option.

**Test.** `tests/runtime/test_nan_traps.py`.
