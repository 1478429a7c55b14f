# A rotated loop read a wild subscript

**Showed.** A loop that counts from a large number, and ends with `p = r + sin(w[k - first]) * p`, died of SIGSEGV.

**Cause.** Rotation evaluates the statement on the first trip with a copy of `k` that is 0, and the subscript has no check.

**Fix.** A statement that is `needs_guard()` is not rotated.

**Cost.** Such a loop makes one more pass a trip.

**Test.** `tests/compiler/test_guards.py`, "rotated loop".

**Found by** the independent review of 7604032.
