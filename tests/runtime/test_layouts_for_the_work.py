"""Layouts and storage that suit the work, judged by what is sent and by what `explain` says."""

import numpy as np
import pytest

from support import events_in


def sent_in_a_trip(tessel, text, processes, trips=100):
    def sent(count):
        tessel("run", tessel.write(text), "-n", processes, "--input", ".", "--set", f"trips={count}", "--events", "events")
        return events_in(tessel.directory / "events", "finished")[-1]["sent_bytes"]

    return (sent(trips + 10) - sent(trips)) / 10


@pytest.mark.parametrize(("shape", "axes", "transposes"), [("0..64, 0..64", "(0, 1)", 2), ("0..16, 0..16, 0..16", "(0, 1, 2)", 2), ("0..256, 0..16", "0", 0)])
def test_a_filter_transposes_its_array_at_most_twice(tessel, shape, axes, transposes):
    text = f"""param trips: int
var a, filter: [{shape}] c128 = 1
iterate t in 0..trips {{ a = ifft(filter * fft(a, {axes}), {axes}) }}
print sum(a)"""
    assert sent_in_a_trip(tessel, text, 4) / (4096 * 16 * 3 / 4) == pytest.approx(transposes, abs=0.2)


def test_a_spectrum_stays_transposed_through_an_inner_loop(tessel):
    text = """param trips: int
var a: [0..64, 0..64] c128 = 1
iterate k in 0..1 {
  var spectrum = fft(a, (0, 1))
  for t in 0..trips { spectrum = fft(0.99 * ifft(spectrum + t, (0, 1)), (0, 1)) }
  a = ifft(spectrum, (0, 1))
}
print sum(a)"""
    assert sent_in_a_trip(tessel, text, 4) / (4096 * 16 * 3 / 4) == pytest.approx(2, abs=0.2)


def test_a_coarse_level_exchanges_no_halos_unless_its_cells_have_much_work(tessel):
    text = """param trips: int
var fine: [0..128, 0..128] f64 = 1
var coarse: [0..16, 0..16] f64 border 0
fn root(a: f64) -> f64 { var x = 1.0; while abs(x * x - a) > 1e-9 { x = (x + a / x) / 2 }; return x }
[i in 0..16, j in 0..16] coarse = fine[8 * i, 8 * j]
iterate t in 0..trips { coarse = sqrt(1 + coarse@(1, 0) + coarse@(-1, 0)) }
print sum(coarse)"""
    assert sent_in_a_trip(tessel, text, 4) == 0
    assert sent_in_a_trip(tessel, text.replace("sqrt", "root"), 4) > 0


def test_a_fixed_source_sends_only_to_the_tile_that_it_reaches(tessel):
    text = """param trips: int
var u: [0..64, 0..64] f32
var at: [0..1] f64 = 10.3
iterate t in 0..trips {
  [s in 0..1, a in 0..2] { let x = at[s] + 2; u[int(x) + a, 5] += f32(x % 1 * t); u[int(x) + a, 6] += f32(t) }
  [s in 0..1] u[int(at[s]), s] += f32(t)
}
print norm(u)"""
    assert sent_in_a_trip(tessel, text, 8) <= 5 * 8  # Its five terms.


def test_the_bytes_that_are_reported_do_not_follow_the_clock(tessel):
    """Slow trips bring the checks of memory closer together."""
    text = """extern fn usleep(microseconds: i32) -> i32 from "libc.so.6"
param pause: int
var u, c: [0..64] f64
[i in 0..64] c = random(0, i)
iterate t in 0..100 { u = u * c + 1 + usleep(i32(pause + 0 * t)) }
print norm(u)"""
    for pause in 0, 5000:
        tessel("run", tessel.write(text), "-n", 3, "--set", f"pause={pause}", "--events", "events")
    quick, slow = events_in(tessel.directory / "events", "finished")
    assert quick["sent_bytes"] == slow["sent_bytes"]


MESH = """param trips = 100
region E = [0..?]
region N = [0..40401]
input nodes: [E, 0..4] i32
var u, force: [N] f64
var strain: [E] f64
[p in N] u = sin(p)
iterate t in 0..trips {
  [e in E] strain = sum[k in 0..4](u[nodes[e, k]])
  force = 0
  [e in E, k in 0..4] force[nodes[e, k]] += strain[e]
  u = sin(force)
  // More
}
print sum(u)"""


def save_mesh(tessel, kind):
    rng = np.random.default_rng(1)
    a, b, i, j = np.ogrid[:200, :200, :2, :2]
    nodes = ((a + i) * 201 + b + j).reshape(-1, 4)
    nodes = {"in order": nodes, "shuffled": rng.permutation(40401)[rng.permutation(nodes)], "random": rng.integers(40401, size=nodes.shape)}[kind]
    np.save(tessel.directory / "nodes", nodes.astype("i4"))


def test_a_shuffled_mesh_sends_about_as_little_as_one_in_order(tessel):
    sent = {}
    for kind in "in order", "shuffled", "random":
        save_mesh(tessel, kind)
        sent[kind] = sent_in_a_trip(tessel, MESH, 4)
        told = tessel("explain", tessel.write(MESH), "--input", ".", "-n", 4).stdout
        assert ("renumbers the mesh" in told) == (kind == "shuffled")
    assert sent["shuffled"] < 3 * sent["in order"] < sent["random"] / 5


@pytest.mark.parametrize("more", ["[p in 1..40401] u = u[p - 1]", "print max_at(u)", "[e in E] u[nodes[e, 0]] = strain[e]", "u[t] = 1", "u = real(fft(u))"])
def test_a_loop_that_could_tell_keeps_its_numbering(tessel, more):
    assert "renumber" in tessel("explain", tessel.write(MESH.replace("nodes: [", "nodes: dense ["))).stdout
    assert "renumber" not in tessel("explain", tessel.write(MESH.replace("nodes: [", "nodes: dense [").replace("// More", more))).stdout


def test_an_error_in_a_renumbered_loop_names_no_new_number(tessel):
    save_mesh(tessel, "shuffled")
    nodes = np.load(tessel.directory / "nodes.npy")
    nodes[777, 2] = 99999
    np.save(tessel.directory / "nodes", nodes)
    told = tessel("run", tessel.write(MESH), "--input", ".", "-n", 2, status=None).stderr
    assert "99999" in told and "at index" not in told


def test_a_renumbered_mesh_is_exported_in_the_programs_order(tessel):
    save_mesh(tessel, "shuffled")
    program = tessel.write(MESH + "\noutput u\nassert trips < 101")
    tessel("run", program, "--set", "trips=101", "--simulate-machines", 2, "--allow-memory-scratch", "--job", "job", "--output", "out", status=1)
    iteration = tessel("export", "job", "u", "--output", "now").stdout.split()[1]
    tessel("run", program, "-n", 2, "--set", f"trips={iteration}", "--output", "then", status=None)
    assert np.array_equal(np.load(tessel.directory / "now/u.npy"), np.load(tessel.directory / "then/u.npy"))


def test_so_are_its_tables_and_a_loop_that_has_no_end(tessel):
    save_mesh(tessel, "shuffled")
    endless = MESH.replace("iterate t in 0..trips", "var t = 0\niterate").replace("// More", "t += 1; assert t < 101 + min(nodes)")
    tessel("run", tessel.write(endless), "--simulate-machines", 2, "--allow-memory-scratch", "--job", "job", "--output", "out", status=1)
    iteration = tessel("export", "job", "--output", "now").stdout.split()[1]
    tessel("run", tessel.write(MESH.replace("0..trips", "0..999 while t < trips") + "\noutput u, nodes"), "-n", 2, "--set", f"trips={iteration}", "--output", "then")
    for file in "nodes.npy", "u.npy":
        assert np.array_equal(np.load(tessel.directory / "now" / file), np.load(tessel.directory / "then" / file)), file


def test_an_index_that_is_outside_shows_no_new_number(tessel):
    save_mesh(tessel, "shuffled")
    text = MESH.replace("// More", "var v: [N, 0..3] f64 = 1; print v[17, t]")
    assert "the index (_, 3) is outside `v`" in tessel("run", tessel.write(text), "--input", ".", "-n", 2, status=1).stderr


def test_so_is_one_that_is_saved_inside_a_long_iteration(tessel):
    save_mesh(tessel, "shuffled")
    text = MESH.replace("iterate t in 0..trips {", "iterate half in 0..2 { for t in half * trips..trips {").replace("// More", "assert t < 100 }")
    program, low = tessel.write(text.replace(": [", ": dense [") + "\noutput u"), {"TESSEL_LOW_THRESHOLDS": "1"}
    assert "renumbers the mesh" in tessel("explain", program, "--input", ".", "-n", 2, env=low).stdout
    tessel("run", program, "--set", "trips=101", "--simulate-machines", 2, "-n", 2, "--allow-memory-scratch", "--job", "job", "--output", "out",
           "--save-period", 0, status=1, env=low)
    iteration = tessel("export", "job", "u", "--output", "now", env=low).stdout.split()[1]
    tessel("run", program, "-n", 2, "--set", f"trips={iteration}", "--output", "then", env=low)
    assert np.array_equal(np.load(tessel.directory / "now/u.npy"), np.load(tessel.directory / "then/u.npy"))
