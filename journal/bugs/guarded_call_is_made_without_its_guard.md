# A guarded call was made without its guard

**Showed.** A right program never ended, because a call under an `if` or a mask was made anyway: in a subscript's offset, in a `let` that was moved out of a loop, or in a `finalize`.

**Cause.** Each place asked only whether the code could fail.

**Fix.** `Effects::needs_guard()` is now the one test of whether code may leave its guard. It knows of failures, unchecked subscripts, `extern` calls, recursion, every loop whose trips are not evidently few, and a reduction's own steps. The private tests in lowering, the passes and the loop transformations are gone. A reduction's sifting test, which runs ahead of its turn, is skipped if it could do harm. A whole reduction that could do harm runs only if some index wants it, which takes a round to find out.

**Cost.** A guarded offset that needs its guard is a computed read. A function with a loop whose length is a `param` is no longer tried on zeros, so a statement that applies it to a sparse array visits every index.

**Test.** `tests/compiler/test_guards.py`.

**Found by** the independent review of 7604032.
