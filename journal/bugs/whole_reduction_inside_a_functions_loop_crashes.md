# A whole reduction inside a function's loop crashed

**Showed.** `count[j in R](x[j] > t * mean(x))` in a function called for each element ended with status 70.

**Cause.** The outer reduction became a plain loop in a pure function, and took the whole reduction with it.

**Fix.** A reduction that holds a true one is not a plain loop. The call is refused as `call-per-element`, as it is if `mean(x)` stands outside.

**Cost.** That refusal; pass the mean as an argument.

**Test.** `tests/diagnostics/calls_for_each_element.tsl`.

**Found by** the independent review of 7604032.
