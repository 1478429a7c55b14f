# The order of factors changed a reduction's region

**Showed.** `max(w * a)` ran over the rows alone, and `max(a * w)` over the grid.

**Cause.** A reduction without brackets kept the region of its first array.

**Fix.** It widens to the array of most dimensions. The others must agree with that one by names and bounds.

**Cost.** A reduction without brackets can no longer take some of an array's indices from the statement.

**Test.** `tests/language/reductions/arrays_without_subscripts.tsl`, and the generator `tests/oracle/names.py`.

**Found by** the independent review of 7604032.
