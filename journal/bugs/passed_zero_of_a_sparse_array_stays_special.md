# Open: a zero of a `sparse` array stays special in a function that is written out in place

**Showed.** With `fn times(a: f64, i: int) = a * x[i]` and an infinity in `x`, `times(S[i], i)` gives 0 for each element, but NaN when it is called once.

**Cause.** The argument's formula takes the parameter's place, so the product names an element of `S`.

**Fix.** None yet; two were considered and not tried. Calling such functions instead would refuse vast arrays, and hiding the element from only the function's own products
needs a mark that all of lowering keeps.

**Cost.** None.

**Test.** `tests/language/test_known_issues.py`, expected to fail.
