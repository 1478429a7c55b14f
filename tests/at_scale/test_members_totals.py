"""A member sends back only the parts of a total that it changed."""

from support import events_in


def test_histograms_with_few_full_bins_travel_as_those_bins(tessel):
    program = tessel.write("""param n = 20_000
        var counts: int[n]
        var odd: f32[3]
        var product = 1.0
        each shot in 0..64 {
          counts += histogram(n, 0, 1)[p in 0..100](random(shot, p))
          if shot % 5 != 0 { odd[shot % 3] += 0.1; product *= 1.01 }
        }
        print sum[b in 0..n](b * counts[b]), odd, product""")
    assert tessel("run", program, "-n", 4, "--events", "events").stdout == tessel("run", program, "--interpret").stdout
    assert events_in(tessel.directory / "events", "finished")[-1]["max_received_bytes"] < 4 * 8 * 20_000
