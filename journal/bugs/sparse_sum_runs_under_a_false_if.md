# A sparse sum ran under a false `if`

**Showed.** A product of sparse matrices was computed although its `if` is false everywhere, and stopped the job on a subscript that is never used.

**Cause.** A sum with a sparse result is computed before its statement, and had no guard.

**Fix.** It is computed only if the uniform part of its guard holds. If the rest of the guard might be what keeps it inside its arrays, it is not computed first.

**Cost.** In that last case its result is dense.

**Test.** `tests/compiler/test_guards.py`, "product under a false if" and "product under a false mask".

**Found by** the independent review of 7604032.
