# The test around a reduction ran outside its mask

**Showed.** `[R where x < 0] y = if x[k] > 0 then sum(x[x]) else 1` failed on `k` though the mask held nowhere. It came with the fix of `reduction_under_a_mask_ignores_its_if`.

**Cause.** The conditions that all indices share were evaluated without those that differ by index.

**Fix.** If there are any of those, the whole guard is evaluated, at every index.

**Cost.** A pass and a mask, in that case.

**Test.** `tests/compiler/test_guards.py`: the case "a test that only the mask keeps from failing".

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
