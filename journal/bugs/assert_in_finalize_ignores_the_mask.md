# An `assert` in `finalize` ignored the mask

**Showed.** It failed for results that the statement's mask, or an `if`, leaves out.

**Cause.** The effects of statements, of functions and of steps were worked out by three pieces of code, and one did not count an `assert`.

**Fix.** One does it for all three, and `finalize` is guarded if it is `needs_guard()`.

**Cost.** A guarded `finalize` that asserts or loops takes a pass of its own.

**Test.** `tests/compiler/test_guards.py`, "asserts_in_finalize".

**Found by** the independent review of 7604032.
