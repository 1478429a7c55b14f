# An inlined function matched by its caller's names

**Showed.** `t * sum(A * w)` weighted rows for each element, and columns when called once.

**Cause.** The inlined body saw the caller's arrays with the caller's names.

**Fix.** `names_as_declared` gives the parameters and generic regions the signature's names.

**Cost.** None.

**Test.** `tests/language/functions/parameters_have_their_own_names.tsl`, and the generator `tests/oracle/names.py`.

**Found by** the independent review of 7604032.
