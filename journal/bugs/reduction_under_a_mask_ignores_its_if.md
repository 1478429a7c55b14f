# A reduction under a mask ignored its `if`

**Showed.** `[R where a > 0] b = if n > 0 then sum(k div n) else 1` stopped with "division by zero" when `n` was 0. So did `[R] b = if k[0] > 0 then sum(k div k[0]) else 1`,
and the same with a bound, a key, a scan or a slice that fails. Beside a sparse array's nonzeros, `if m <= 6 then A * sum[0..m](a) else A` read outside `a`. The interpreter ran them all.

**Cause.** What all indices share is computed under `uniform_guard`, which stopped at the first condition that differs by index or names an array. A traversal took a reduction
with plain subscripts for one that cannot fail.

**Fix.** `uniform_guard` keeps every condition that is one value and is safe to evaluate, also from a negated `or`. If others remain, and `reduction_may_fail`, they are evaluated first.
Traversals ask the same predicate. The interpreter's `may_be` follows suit.

**Cost.** One round, for a reduction that can fail under a test of an array's element.

**Test.** The cases "reductions under ..." and "reduction beyond its array beside nonzeros" in `tests/compiler/test_guards.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
