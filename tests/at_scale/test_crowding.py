"""No process receives a whole large state, or many times its share of a product."""

import pytest

from support import events_in

BINS = 200_000


def end_of(tessel, text, processes=16):
    printed = tessel("run", tessel.write(text), "-n", processes, "--events", "events").stdout
    return printed, events_in(tessel.directory / "events", "finished")[-1]


@pytest.mark.parametrize("loop", ["for b in Bins { counts[b] += right.counts[b] }",
                                  "for b in Same { if right.counts[b] == 0 { continue }; counts[b] += right.counts[b] }"])
def test_a_histogram_that_is_combined_over_a_named_region(tessel, loop):
    printed, end = end_of(tessel, f"""param bins = {BINS}
        region Bins = [0..bins]
        region Same = Bins
        reduction tally(x: int) commutative {{
          state {{ counts: int[bins] }}
          accumulate {{ counts[x * 7919 % bins] += 1 }}
          combine(right) {{ {loop} }}
        }}
        let counts = tally[p in 0..16 * bins](p)
        print sum[b in Bins](b * counts[b])""")
    assert int(printed) == 16 * sum(range(BINS)) and end["max_received_bytes"] < 2 * 8 * BINS
