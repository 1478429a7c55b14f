# A read that a private loop's indices share ignored the border

**Showed.** In `[r in R] { for t in 0..n { let y = g[t - 1]; o[r, t] = o[r, t - 1] + y } }`, `y` at `t = 0` was whatever lay before `g` in memory. Without a border there was no error. Release 0.1.0 had no private loops.

**Cause.** A strip of indices runs its shared `let`s, conditions and ranges once. Borders and checks were written only into the statements that each index runs.
The random programs had no shared read that strayed. Random loops over a block's variables, run with a size of 1, found it.

**Fix.** The shared statements get them too.

**Test.** `test_a_read_that_all_indices_share_meets_the_border` in `tests/compiler/test_private_loops.py`.
