# A reduction's `identity` ran outside its `if`

**Showed.** An `assert` on a parameter in `identity` or `combine` stopped the job, and an endless loop there hung it, though the `if` or the mask around the reduction was false at every index, or the statement had no indices.

**Cause.** States are made and combined under any guard. Only `accumulate` and `finalize` waited for it.

**Fix.** Such a reduction gets one more parameter, which says whether any index wants it; if none does, its steps do nothing (`with_switch` in `compiler/lower/derived_reductions`). Its other parameters can then be guarded like any.

**Cost.** Under a guard that differs by index, a pass and a round to find that out. Its state is then not shared out, and under a guard it is not fused into an outer reduction. The library's reductions are not affected.

**Test.** `tests/compiler/test_guards.py`: `test_an_identity_does_not_leave_its_guard`, `test_an_identity_runs_where_it_is_wanted`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
