# A sum at the nonzeros ignored its `if`

**Showed.** In a statement over a sparse array, a reduction under an `if` ran at every nonzero, and there looped for ever or failed.

**Cause.** A traversal computes its reductions and subscripts before its conditions, and refused only those that could fail.

**Fix.** It refuses a guarded reduction or element that is `needs_guard()`.

**Cost.** Those statements run over a list of the nonzeros.

**Test.** `tests/compiler/test_guards.py`, "sum at nonzeros" and "shared by nonzeros".

**Found by** the independent review of 7604032.
