"""A large result of a record's fields stays distributed, as that of one array does."""

import pytest

from support import events_in

PICKS = """param n = 10_000
var p: [0..2 * n] f64
var s, t: [0..n] f64
[i in 0..2 * n] p = random(1, i)
[i in 0..n] { s = random(2, i); t = random(3, i) }
record Picks { p: [0..2 * n] f64, s: [0..n] f64, t: [0..n] f64 }
let all_picks = Picks(p = p, s = s, t = t)
"""


def test_no_process_receives_a_whole_histogram(tessel):
    text = PICKS + "let counts = histogram(n, 0, 1)(all_picks)\nprint sum[j in 0..n](counts[j])"
    assert tessel("run", tessel.write(text), "-n", 16, "--set", "n=200000", "--events", "events").stdout == "800000\n"
    assert events_in(tessel.directory / "events", "finished")[-1]["max_received_bytes"] < 8 * 200_000


@pytest.mark.parametrize("combine", [
    "for b in 0..n { if right.last[b] != 0 { last[b] = right.last[b] } }",
    "for b in 0..n { if right.last[b] > least { last[b] = right.last[b] } }",
    "for b in 0..n { if right.last[n - 1 - b] != 0 { last[n - 1 - b] = right.last[n - 1 - b] } }",
    "if right.seen == 0 { return }; for b in 0..n { if right.last[b] != 0 { last[b] = right.last[b] } }",
], ids=["in order", "with a parameter", "not by element", "leaving early"])
def test_the_fields_combine_as_the_interpreter_says(tessel, combine):
    program = tessel.write(PICKS + f"""reduction latest(least: int)(x: f64) {{
          state {{ seen: int, last: int[n] }}
          accumulate {{ last[int(x * n)] = index + 1; seen += 1 }}
          combine(right) {{ {combine}; seen += right.seen }}
          finalize {{ return last }}
        }}
        fn weigh(picks: Picks) -> int {{
          let found = latest(0)(picks)
          return sum[j in 0..n](j * found[j])
        }}
        let whole = latest(0)(all_picks)
        let spread = latest(0)(all_picks)
        print weigh(all_picks), sum(whole), spread[17], sum[j in 0..n](spread[j])""")
    assert tessel("run", program, "-n", 3).stdout == tessel("run", program, "--interpret").stdout
