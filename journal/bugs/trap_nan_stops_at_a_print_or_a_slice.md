# `--trap-nan` stopped at a `print` or a slice

**Found by.** A search of 074b70fd.

**Showed.** `print a` stopped at a NaN that was written as `nan`, while the NaNs of an `fft` passed.

**Cause.** The hidden reduction that fetches elements counted as a computation, and transforms had no test.

**Fix.** That reduction counts as a copy. A transform's result is tested after it, and so are the arguments of an `extern` that gives rows.

**Cost.** None.

**Test.** `tests/runtime/test_nan_traps.py`.
