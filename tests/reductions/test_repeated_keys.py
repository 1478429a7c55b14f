"""A reduction by key remembers its keys, and means the same when they change after all."""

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
