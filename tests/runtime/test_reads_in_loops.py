"""A statement that reads a little of a large array moves no more than that."""

import pytest

from support import SANITIZED, events_in


def test_a_loop_over_rows_moves_each_row_at_most_a_few_times(tessel):
    rows, columns = 400, 200
    program = tessel.write(f"""region R = [0..{rows}]; region T = [0..{columns}]
var x, y: [R, T] int
[c in [R, T]] x = random_int(1, c, 1000)
for r in R {{
  let peak = max[t in T](x[r, t])
  [t in T] y[r, t] = peak - x[r, t]
}}
print sum(y)""")
    done = tessel("run", program, "-n", 2, "--events", "events.json")
    assert done.stdout == tessel("run", program, "--interpret").stdout
    (finished,) = events_in(tessel.directory / "events.json", "finished")
    assert finished["max_received_bytes"] < 4 * 8 * rows * columns


@pytest.mark.parametrize("processes", [1, 2])
@pytest.mark.parametrize("statement", [
    "for q in Q { [s in S, h in H] stack += traces[s, q, int(h * slope[s, q])] }",
    "[s in S, h in H] stack = sum[q in Q](traces[s, q, int(h * slope[s, q])])",
], ids=["loop", "sum"])
def test_traces_are_read_where_they_lie_however_many_there_are(tessel, statement, processes):
    program = tessel.write(f"""region S = [0..128]; region Q = [0..40]; region H = [0..100]
var traces: [S, Q, 0..1000] i32
[s in S, q in Q, t in 0..1000] traces = i32(t)
var slope: [S, Q] f64 = 3
var stack: [S, H] i32
{statement}
print sum(int(stack))""")
    done = tessel("run", program, "-n", processes, "--profile")
    assert int(done.stdout) == 128 * 40 * 3 * sum(range(100))
    assert "gather" not in done.stderr


def test_one_tile_does_not_copy_a_large_array_for_one_element_of_each_row(tessel):
    """The last row is in the border, so a table could not be read where it lies."""
    program = tessel.write("""region S = [0..6000]
var traces: dense [S, S] i32 border 0 = 1
var pick, found: [S] int
[s in S] pick = s * s % 6000
[s in S] found = traces[s + 1, pick[s]]
print sum(found)""")
    assert tessel("run", program, "-n", 1, "--events", "events").stdout == "5999\n"
    assert SANITIZED or events_in(tessel.directory / "events", "finished")[-1]["peak_memory_bytes"] < 1.5 * 6000 * 6000 * 4
