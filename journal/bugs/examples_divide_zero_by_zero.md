# Four examples failed on edge cases, with status 0

**Showed.** `wave` and `shots` printed NaN with `sponge = 0`, and `nas_cg` on a system that it solves exactly. `damping_sweep` gave wrong models for data near 1e-170.

**Cause.** 0 / 0, and squares that underflow.

**Fix.** The divisions are guarded, and `damping_sweep` works in a power of two near the data's size.

**Cost.** None: ordinary input gives the same bits.

**Test.** `test_waves_need_no_sponge`, `test_nas_cg_survives_an_exact_solve` and `test_damping_sweep_takes_data_of_any_size` in `tests/examples/test_examples.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
