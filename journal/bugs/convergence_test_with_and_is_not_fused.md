# A convergence test with `and` took four rounds

**Showed.** Four reductions behind `and`, `or` or `if ... break` took a round each.

**Cause.** Each is lowered inside a branch or after an exit, and nothing is fused across those.

**Fix.** The pass `hoist_tests` moves a whole reduction to beside the one in the test before it, if both run in the same places and `Effects::needs_guard` is
false. The library's own steps are trusted not to fail there.

**Cost.** Such a reduction is computed even where the test decides without it. A user's reduction that can fail, or may not end, still takes its own round.

**Test.** `test_a_convergence_test_takes_one_round` and `test_a_reduction_that_its_test_protects_stays_behind_it` in
`tests/at_scale/test_ordinary_spellings.py`.

**Found by** the independent review of 7604032.
