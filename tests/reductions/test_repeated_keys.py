"""A reduction by key profits from keys that repeat or lie close together, and means the same when they do not."""

from support import events_in

PROGRAM = """region Bonds = [0..9000]
region Grains = [0..40000]
var force: [Grains] int
iterate step in 0..14 {
  let changed_from = 9000 - 2000 * (step div 4)
  [b in Bonds where b % 7 != step div 6] force[KEY] += b * step
  var counts: [Grains] int[40]
  [Grains] counts = histogram(40, 0, 1)[b in Bonds where b % 7 != step div 6 per KEY](random(step, b))
  print sum[g in Grains](g * force), sum[g in Grains](g * (counts[g][3] + 5 * counts[g][39]))
}""".replace("KEY", "(b % 1500 * 37 + int(b >= changed_from)) % 40000")


def test_keys_and_masks_that_change_now_and_then(tessel):
    program = tessel.write(PROGRAM)
    expected = tessel("run", program, "--interpret").stdout
    for layout in [("-n", 1), ("-n", 2, "--tiles", 3, "--threads", 2)]:
        assert tessel("run", program, *layout).stdout == expected


NEAR = """region Steps = [0..24000]
region Map = [0..700, 0..900]
reduction trail(x: int) noncommutative {
  state { code, weight: int }
  identity { weight = 1 }
  accumulate { code = 3 * code + x; weight *= 3 }
  combine(right) { code = code * right.weight + right.code; weight *= right.weight }
  finalize { return code }
}
// Neighbours at first, and from `strays` on some anywhere, so that the pages run out.
fn cell(s: int, strays: int) -> (int, int) =
  if s >= strays and s % 3 == 0 then (random_int(1, s, 700), random_int(2, s, 900)) else (s div 900 + s % 2, (s + s % 5) % 900)
iterate trip in 0..6 {
  let strays = [24000, 24000, 2500, 2500, 0, 24000][trip]
  var trails, visits: [Map] int dense
  [Map] trails = trail[s in Steps where s % 11 != 0 per cell(s, strays)](s)
  [Map] visits = count[s in Steps per cell(s, strays)](true)
  print sum[(i, j) in Map where i < 60](trails * (i + j)), sum[(i, j) in Map](visits * (i + 3 * j))
}"""


def test_keys_that_lie_close_together_until_some_stray(tessel):
    program = tessel.write(NEAR)
    expected = tessel("run", program, "--interpret").stdout
    for layout in [("-n", 1), ("-n", 2, "--tiles", 3), ("-n", 3, "--tiles", 4, "--threads", 2)]:
        assert tessel("run", program, *layout).stdout == expected


THIN = """param trips = 1
region Steps = [0..80000]
region Keys = [0..1048576]
iterate trip in 0..trips {
  var counts: [Keys] i32 dense
  // Each tile has a few elements in each of many pages, all of which the other tile owns.
  [Keys] counts = sum[s in Steps per 1048575 - s div 8 * 50 - s div 40000 * 400000 - trip % 3](i32(s % 5))
  print sum[k in Keys](counts * k)
}"""


def test_a_table_that_was_thinly_filled_sends_only_the_keys_that_occur(tessel):
    program = tessel.write(THIN)

    def run(trips):
        events = tessel.directory / f"events{trips}"
        done = tessel("run", program, "-n", 2, f"--set=trips={trips}", "--events", events)
        return done.stdout, events_in(events, "finished")[0]["sent_bytes"]

    def total(trip):
        return sum((1048575 - s // 8 * 50 - s // 40000 * 400000 - trip) * (s % 5) for s in range(80000))

    (_, first), (printed, with_later) = run(1), run(70)  # Which is long enough to try pages again.
    assert [int(line) for line in printed.split()] == ([total(trip) for trip in range(3)] * 24)[:70]
    assert (with_later - first) / 69 < 10000 * 20
