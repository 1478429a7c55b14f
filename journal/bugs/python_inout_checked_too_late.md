# An `inout` array was checked after the call

**Showed.** int32 arrays got wrapped values, and a refused array had been through the call.

**Cause.** The type was tested afterwards, and loosely.

**Fix.** The job's interface gives each `inout` parameter's element type, and the array must hold all its values exactly before anything runs. Records are
copied back by their fields' names; NumPy would have gone by position.

**Cost.** A `float32` array is no longer accepted for an `inout` of `f64`.

**Test.** `test_inout_arrays_are_checked_before_the_call` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
