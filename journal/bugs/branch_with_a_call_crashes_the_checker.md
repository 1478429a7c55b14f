# A branch with a call crashed the checker

**Showed.** `tessel check` died on `if flag then x[i] - median(x) else ...` in a function called for each element.

**Cause.** The choice was stored over the innermost domain, and there was none.

**Fix.** Only the calls go under an `if` statement, and the formula stays in place, which needs no domain. A branch that reads an array of its own
making is stored as before, or refused if there is no domain.

**Cost.** None; it spares an array.

**Test.** `tests/language/control/calls_in_branches.tsl`.

**Found by** the independent review of 7604032.
