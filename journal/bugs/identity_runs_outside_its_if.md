# Open: a reduction's `identity` runs outside its `if`

**Showed.** An `assert` on a parameter in `identity` stops the job, though the `if` around the reduction is false at every index.

**Cause.** States are made and combined under any guard. Only `accumulate` and `finalize` wait for it.

**Fix.** None, for want of time. An `if` statement around the whole parallel statement avoids it.

**Cost.** None.

**Test.** `tests/compiler/test_guards.py`: `test_an_identity_does_not_leave_its_guard`, which is expected to fail.
