# Tests after a least number of iterations took four rounds

**Found by.** A search of 074b70fd.

**Showed.** Four tests of the form `if k >= 2 and norm(r) < tol { break }` took four rounds.

**Cause.** No reduction ran unconditionally, so none could be joined.

**Fix.** Their reductions go before the first, under the `or` of the guards. If the guards differ, only passes over dense arrays move, since a guard may be what protects its reduction.

**Not chosen.** Dropping the guards would make `k % 10 == 0 and ...` ten times as dear.

**Cost.** With unlike guards, a reduction may be computed when only another is wanted.

**Test.** `tests/at_scale/test_spellings_of_tests.py`.
