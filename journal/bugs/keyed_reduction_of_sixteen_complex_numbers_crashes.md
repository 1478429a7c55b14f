# A keyed reduction of sixteen complex numbers crashed

**Showed.** Found by the random tests with low thresholds. A commutative reduction by key, with a state of sixteen `c128`s and few elements, died of SIGSEGV.

**Cause.** Its elements are sent to their keys' owners, which call a function that was not generated for states that fit in registers.

**Fix.** It is generated for every reduction that runs at the owners.

**Cost.** None.

**Test.** `tests/compiler/test_same_results.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
