# A function without a name saw a later `pi`

**Showed.** After `let (pi, pj) = ...` at the top level, a closure that was declared earlier took that index for the number.

**Cause.** Only local names were captured. The others were looked up at the first call.

**Fix.** `enclose` keeps what every free name means at the declaration.

**Cost.** None. A named function of the top level still sees what is declared before its first call, as the manual says.

**Test.** `tests/language/test_names.py`: `later_value`, `later_function`.

**Found by** a search of 074b70fd.
