"""`glob`, `exists`, lists of strings, a length for each file, and parts of files."""

import glob
import gzip

import h5py
import numpy as np
import pytest
import scipy.io
import scipy.sparse
import segyio

WAYS = [["--interpret"], ["-n", 1], ["-n", 3]]


def prints(tessel, text, *options):
    """The same by every way of running it."""
    program = tessel.write(text)
    outputs = {tessel("run", program, "--output", f"out{i}", *way, *options).stdout for i, way in enumerate(WAYS)}
    assert len(outputs) == 1, outputs
    return outputs.pop().splitlines()


def fails(tessel, text, said, *options):
    for way in WAYS[::2]:
        assert said in tessel("run", tessel.write(text), "--output", "out", *way, *options, status=1).stderr


@pytest.fixture
def traces(tessel):
    """Station-days of different lengths, of which one is missing."""
    made = {f"day{day}/{station}.npy": np.arange(3.0 + 5 * day + 2 * s) + s
            for day in range(3) for s, station in enumerate(["ANMO", "AAK", "BFO"]) if (day, station) != (1, "AAK")}
    for name, values in made.items():
        (tessel.directory / name).parent.mkdir(exist_ok=True)
        np.save(tessel.directory / name, values)
    return dict(sorted(made.items()))


@pytest.mark.parametrize("loop", ["for", "iterate", "each"])
def test_each_file_has_its_own_length(tessel, traces, loop):
    assert prints(tessel, f"""
        let files = glob("day*/*.npy")
        var totals: [0..size(files)] f64
        fn energy(path: string) -> f64 {{
          input x: [0..?] f64 from path
          return sum(x * x)
        }}
        {loop} i in 0..size(files) {{
          let path = files[i]
          region Samples = [0..?]
          input x: [Samples] f64 from path
          totals[i] = sum(x)
          print path, size(Samples), energy(path)
        }}
        {loop} path in files {{
          input y: [0..?] f64 from path
          print size(y)
        }}
        print sum(totals)""") == [
        *(f"{name} {len(x)} {x @ x:g}" for name, x in traces.items()), *(str(len(x)) for x in traces.values()), f"{sum(map(sum, traces.values())):g}"]


@pytest.mark.parametrize("outer, inner", [("for", "for"), ("each", "for"), ("each", "each")])
def test_a_missing_station_day_is_skipped(tessel, traces, outer, inner):
    (tessel.directory / "stations.txt.gz").write_bytes(gzip.compress(b"\xef\xbb\xbf# name weight\r\nANMO 2\r\n\r\n  AAK\t0.5 \r\n"))
    expected = sum(x.sum() * {"ANMO": 2, "AAK": 0.5, "BFO": 0}[name[5:-4]] for name, x in traces.items())
    assert prints(tessel, f"""
        let stations = lines("stations.txt.gz")
        var total = 0.0
        {outer} day in 0..3 {{
          {inner} line in stations {{
            let words = split(line)
            let path = "day{{day}}/{{words[0]}}.npy"
            if not exists(path) {{ print "no", path; continue }}
            input x: [0..?] f64 from path
            total += f64(words[1]) * sum(x)
          }}
        }}
        print total""") == ["no day1/AAK.npy", f"{expected:g}"]


def test_patterns_match_as_pythons_do(tessel, traces):
    (tessel.directory / "day0/.hidden.npy").touch()
    (tessel.directory / "day0/a[1].npy").touch()
    patterns = ["day*", "day?/A*", "day[02]/*O.npy", "day[!0]/*", "day0/*", "day0/.*", "none/*", "day0/AAK.npy/*", "day1/BFO.npy", f"{tessel.directory}/day2/*"]
    found = prints(tessel, "\n".join(f'for name in glob("{pattern}") {{ print name }}' for pattern in patterns)
                   + '\nprint exists("day0/a[1].npy"), exists("day0/*"), exists("day0"), exists("")')
    assert found == [*(name for pattern in patterns for name in sorted(glob.glob(pattern, root_dir=tessel.directory))), "true false true false"]


def test_strings_are_values(tessel):
    assert prints(tessel, """
        param channels = ["Z", "N"], day = 7, names = "a,,b c"
        fn name_of(channel: string) = "{day:03}.BH{channel}"
        fn last(parts: strings) -> string = parts[size(parts) - 1]
        let first = fn(parts) = parts[0]
        fn repeated(text: string, n: int) -> string = if n == 0 then "" else "{text}{repeated(text, n - 1)}"
        fn sign_of(x: f64, channel: string) -> f64 { if channel == "E" { return -x }; return x }
        var all = ""
        var x: [0..4] f64 = 1
        for channel in reverse channels {
          all = "{all}{name_of(channel)} "
          fn twice() = repeated(channel, 2)
          print twice(), sum(sign_of(x, channel))
        }
        print all, int(first(split(all, "."))), last(split(all, ".B"))
        for name in split(names, ",") { print "<{name}>" }
        print channels, size(channels)""", "--set", 'channels=["E", 1]') == [
        "11 4", "EE -4", "007.BH1 007.BHE  7 HE ", "<a>", "<>", "<b c>", "[E, 1] 2"]


def test_the_jobs_own_files_exist_from_their_write_on(tessel, traces):
    assert prints(tessel, """
        let before = glob("day0/*")
        var x: [0..2] f64 = 4
        print exists("day0/new.npy"), exists("made")
        write x to "day0/new.npy"
        write x to "made/x.npy"
        print exists("day0/new.npy"), exists("made"), size(before), size(glob("day0/*"))
        each s in 0..4 {
          let earlier = glob("m{s}/x.npy")
          write x + s to "m{s}/x.npy"
          for k in 0..600 { assert size(split("{k}")) == 1 }   // The lists are forgotten, and made again.
          input y: [0..?] f64 from glob("m{s}/x.npy")[0]
          print size(before), size(earlier), sum(y)
        }""") == ["false false", "true true 3 3", *(f"3 0 {8 + 2 * s}" for s in range(4))]


@pytest.mark.parametrize("text, said", [
    ('each s in 0..3 { print exists("m0.npy"); write s to "m{s}.npy" }', "looks for m0.npy, which another member has made"),
    ('print glob("day*")[3]', "3 is not in 0..3"),
    ('print int("BHZ")', '"BHZ" does not spell a value of type `int`'),
    ('var s = "0123456789"\nfor k in 0..6 { s = "{s}{s}" }', "holds at most 511 bytes, but this needs 640"),
    ('print exists("a.h5:b")', "leave out `:b`"),
    ('print size(lines("none.txt"))', "expected a file, but found none"),
    ('print size(lines("day0/AAK.npy"))', "found a zero byte"),
    ('var x: [0..3] f64\nread x from "day0/AAK.npy" at 3', "a part of shape (3,) at (3,) reaches outside its shape (5,)"),
    ('var x: [0..3] f64\nread x from "day0/AAK.npy" at -1', "reaches outside"),
    ('var x: [0..3] f64\nread x from "day0/AAK.npy" at (0, 1)', "the start of its part has 2"),
    ('var x: [0..3] bool\n[i in 0..3] x = exists(glob("*")[i])', "for each element"),
    ('print glob("*")', "cannot be put into text"),
    ('var x: [0..3] string[2]', "cannot be part of an array"),
    ('region S = [0..?]\nif exists("a.npy") { input x: [S] f64 from "a.npy" }', "in the same braces"),
])
def test_mistakes(tessel, traces, text, said):
    fails(tessel, text, said)


def test_parts_of_every_format(tessel):
    whole = np.random.default_rng(0).integers(-2, 3, (9, 7)).astype("f4")
    np.save(tessel.directory / "a.npy", np.asfortranarray(whole))
    np.savetxt(tessel.directory / "a.txt", whole)
    scipy.sparse.save_npz(tessel.directory / "a.npz", scipy.sparse.csr_matrix(whole))
    scipy.io.mmwrite(tessel.directory / "a.mtx", scipy.sparse.coo_matrix(whole))
    segyio.tools.from_array2D(str(tessel.directory / "a.sgy"), whole)
    with h5py.File(tessel.directory / "a.h5", "w") as file:
        file["a"] = file["b"] = whole
    whole.tofile(tessel.directory / "flat.bin")
    weights = np.arange(12).reshape(4, 3) + 1
    sums = [(whole[k * 5:k * 5 + 4, k + 3:k + 6] * weights).sum() for k in range(2)]
    assert prints(tessel, """
        region Part = [0..4, 0..3]
        var a: [Part] f64
        var b: sparse [Part] f64
        for path in glob("a.*") {
          for k in 0..2 {
            read a from path at (k * 5, k + 3)
            read b from path at (k * 5, k + 3)
            print sum[(i, j) in Part](a * (3 * i + j + 1)), sum[(i, j) in Part](b * (3 * i + j + 1))
          }
        }
        input rows: [0..2, 0..?] f32 from "a.npy" at (6, 0)
        each k in 0..1 {
          input run: [0..5] f32 from "flat.bin:float32" at 7 * 2 + k
          print sum(rows), sum(run)
        }""") == [f"{total:g} {total:g}" for total in sums] * 6 + [f"{whole[6:8].sum():g} {whole[2, :5].sum():g}"]


def test_a_wildcard_stands_for_a_letter_and_not_for_a_byte(tessel):
    folder = tessel.directory / "Zürich"
    folder.mkdir()
    for name in "KÖLN", "KALN", "KOELN", "Ås", "Äs", "Ös", "東京", "京":
        np.save(folder / name, [1.0])
    patterns = [f"Zürich/{name}.npy" for name in ("K?LN", "K??LN", "[ÅÖ]s", "[ÅÖ]*", "[!Å]s", "[Å-Ü]s", "?京", "?")]
    text = "".join(f'for path in glob("{pattern}") {{ print {k}, path }}\n' for k, pattern in enumerate(patterns))
    assert prints(tessel, text) == [f"{k} {path}" for k, pattern in enumerate(patterns)
                                    for path in sorted(glob.glob(pattern, root_dir=tessel.directory))]


def test_so_it_does_in_a_filter_of_rows(tessel):
    tessel.write("station,time\nKÖLN,1\nKALN,2\nKOELN,4\n", "picks.csv")
    assert prints(tessel, 'input t: [0..?] (time: f64) from "picks.csv:station=K?LN"\nprint sum(t.time)') == ["3"]


def test_and_in_the_refusal_to_write_where_a_glob_looks(tessel):
    fails(tessel, 'var u: [0..2] f64\nprint size(glob("out/K?LN.npy"))\nwrite u to "KÖLN.npy"', "where glob")
