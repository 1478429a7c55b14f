# A short window of `f32`s was added in `f32`

**Showed.** `sum[d in -1..2](x@d)` of 2^24, 1 and -2^24 gave 0, and of 3e38, 3e38 and -3e38 gave inf.

**Cause.** `written_out` added the terms in the result's type.

**Fix.** It adds them in `ir::total_type`, and rounds once.

**Cost.** Such a stencil adds in doubles, with half as many to a vector (not measured). One that is written with `+` is as before.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_a_short_window_keeps_a_wide_total`.

**Found by** the independent review of 7604032.
