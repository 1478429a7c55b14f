# `unchanged` gave an array two names

**Showed.** `var p = precondition(r)`, with the default `unchanged`, made `p` another name for `r`, so a textbook conjugate gradients went wrong.

**Cause.** A declaration took over the array that any call gave, to spare a copy, but `unchanged` gives its own argument.

**Fix.** `declare_inferred` takes over only an array that was made while its value was checked.

**Cost.** The copy that the manual promises.

**Test.** `tests/language/functions/results_are_fresh.tsl`.

**Found by** the independent review of 7604032.
