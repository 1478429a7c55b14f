# A user's sum into a sparse result gave garbage

**Showed.** A sum with `f32` in and `f64` out (or the reverse, or `c64` to `c128`) gave values such as 1e294 if its result was stored sparsely.

**Cause.** Its terms were scattered, unconverted, into an array of the result's type. Only sums of integers were given one type beforehand.

**Fix.** `unify_sums` gives every such sum the type of its total (`ir::total_type`), and converts the terms and the result. `emit_scatter` checks that
its values have the array's size.

**Cost.** None.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_a_sum_whose_result_has_another_type`.

**Found by** the independent review of 7604032.
