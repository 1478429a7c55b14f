"""Where a reduction runs is the compiler's choice, and must not show in its result."""


def test_a_table_does_not_make_fusion_regroup_row_sums(tessel):
    program = tessel.write("""
region Rows = [0..64]
region Columns = [0..4096]
var x, t: [Rows, Columns] f64
var table: [Rows, 0..4000] f64 border 0
var y: [Rows] f64
[i in Rows, j in Columns] x = random(1, (i, j))
[i in Rows, j in 0..4000] table = random(2, (i, j))
fn three(i: int, at: int) -> f64 {
  var total = 0.0
  for k in 0..3 { total += table[i, at + k] }
  return total
}
[i in Rows, j in Columns] t = three(i, j div 100)
[i in Rows] y = sum[j in Columns](t[i, j] * x[i, j])
output x, y""")
    tessel("run", program, "-n", 4, "--output", "fused")
    tessel("run", program, "-n", 4, "--output", "apart", "--no-fusion")
    assert (tessel.directory / "fused/y.npy").read_bytes() == (tessel.directory / "apart/y.npy").read_bytes()


def test_a_spread_result_of_nothing_is_the_identity(means_the_same):
    means_the_same("""
reduction first_arrivals(time: f64) commutative {
  state { least: f64[10000], n: int }
  identity { state = ([inf; 10000], n) }
  accumulate { least[int(time)] = min(least[int(time)], time); n += 1 }
  combine(right) { for k in 0..10000 { least[k] = min(least[k], right.least[k]) }; n += right.n }
  finalize { return least }
}
param picks = 0
var times: [0..picks] f64
let first = first_arrivals(times)
var y: [0..10000] f64
[j in 0..10000] y = first[j]
print min(y)""")


def test_elements_may_go_to_the_owners_of_states_that_fit_in_registers(means_the_same):
    fields = [f"s{k}" for k in range(16)]
    means_the_same(f"""
reduction moments(x: f64) commutative {{
  state {{ {", ".join(fields)}: c128 }}
  accumulate {{ {"; ".join(f"{s} += x" for s in fields)} }}
  combine(right) {{ {"; ".join(f"{s} += right.{s}" for s in fields)} }}
  finalize {{ return real(s0 + s15) }}
}}
var y: [0..1000] f64
[0..1000] y = moments[i in 0..50 per 7 * i](f64(i))
print sum(y)""")
