# A call with an endless loop overtook the check beside it

**Showed.** `1 div k + halvings(k)` never ended for `k = 0`, where the interpreter reports a division by zero. Release 0.3.0 has it.

**Cause.** The kernel had both as arguments of one C++ function, and GCC evaluates those from the right.

**Fix.** Operands that can fail are evaluated first if a later one has a loop that may not end, or calls C (`ir/evaluation_order`).

**Test.** `test_a_call_that_fetches_does_not_overtake_an_error` in `tests/at_scale/test_fetched_tables.py`, on one process.

**Found by** that test, when its four processes came to share a copy.
