# LSQR ran past the answer and destroyed it

**Showed.** With `tolerance = 0` and a null space, `lsqr` and `lsmr` returned a model of size 1e15.

**Cause.** Nothing stopped them at rounding noise.

**Fix.** A leg ends at the rounding of one element, and is kept only if the true residual has not grown.

**Cost.** `tolerance = 0` may end before `limit`, as `Stop.stalled`.

**Test.** `tests/library/test_solvers.py`: `test_the_answer_survives_a_null_space...`, `test_a_system_without_a_solution...`.

**Found by** the independent review of 7604032.
