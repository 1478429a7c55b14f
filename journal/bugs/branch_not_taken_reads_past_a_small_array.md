# A branch that was not taken read past a small array

**Showed.** A short array made by `exp(w[i])`, read under an `if` in a longer statement, gave garbage or SIGSEGV.

**Cause.** The checker drops the check of `w[i]` where it knows the range of `i`. Substitution moved the expression to a sweep with other indices, and hoisting then lifted it out of its `if`.

**Fix.** `Effects::trusts_subscripts` notes such a subscript, and `needs_guard()` includes it. Substitution into another region, hoisting, and the eager evaluation of `and` and `or` all ask that.

**Cost.** An array whose formula needs a guard is stored if only a part of it is read. `if c then sin(w[k]) else 0` is no longer vectorised.

**Test.** `tests/compiler/test_guards.py`, "short array under an if"; `tests/random/hazards.py`.

**Found by** the independent review of 7604032.
