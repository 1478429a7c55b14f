# Finished lanes made one trip too many

**Showed.** A right program never ended, because a `while` ran its body once more after its condition had become false. A counted loop could likewise read one past a small array.

**Cause.** Calls that run side by side go on making trips until the last has finished. Only callees with open loops were refused.

**Fix.** A loop runs in lanes only if its trip is not `needs_guard()`.

**Cost.** Loops whose trips call a counted loop of unknown length, or subscript a small array, run one index at a time.

**Test.** `tests/compiler/test_guards.py`, "finished lanes".

**Found by** the independent review of 7604032.
