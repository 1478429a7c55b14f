# A tuple's store read a subscript after writing it

**Showed.** `[i in R] (p, q[p]) = ...` stored to `q` at the new `p`. So did `(k, v[k]) = ...`.

**Cause.** The values were held, but not the subscripts.

**Fix.** A subscript that an earlier target affects is evaluated first.

**Cost.** One pass for such a subscript.

**Test.** `tests/language/subscripts/tuples_of_targets.tsl`.

**Found by** the independent review of 7604032.
