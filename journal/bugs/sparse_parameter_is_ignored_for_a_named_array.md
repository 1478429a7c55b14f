# A `sparse` parameter was ignored for a named array

**Showed.** `misfit(w, r)` gave NaN and `misfit(1 * w, r)` the right sum.

**Cause.** An array was passed as it was if its elements and border fitted.

**Fix.** The word is part of the type, as a border is: an array of floats that lacks it is copied, and refused for `inout`.

**Cost.** A copy at each such call. Declare the array `sparse` to avoid it.

**Test.** `tests/language/test_records.py`: `sparse_parameter`, `sparse_inout`.

**Found by** a search of 074b70fd.
