# A result kept a local array's border and sparseness

**Showed.** A read outside the result of `-> [R] f64` wrapped, and `0 * inf` was 0, if the function returned such a local array.

**Cause.** The local array was handed over without a look at its own border and storage.

**Fix.** It is copied if it has a border or is `sparse`.

**Cost.** That copy.

**Test.** `tests/language/functions/results_are_fresh.tsl`, `tests/language/errors/outside_a_result_whose_local_has_a_border.tsl`.

**Found by** the independent review of 7604032.
