"""A top-level record beside a generic function's own."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/top_level_weights_mix_fields_in_a_generic_function.md")
def test_a_call_with_the_index_stays_within_its_field(tessel):
    program = tessel.write("""region Line = [0..3]
        record Pair { a, b: [Line] f64 }
        var model: Pair
        var weights = Pair(a = 1, b = 50)
        fn before<S>(values: [S] f64, k: int) = sum[j in S where j < k](values[j])
        fn shifted<R>(x: [R] f64) { var y: [R] f64; [i in R] y = x + before(weights, i); return y }
        print shifted(model).a""")
    assert tessel("run", program, "--interpret").stdout == "[0 1 2]\n"
