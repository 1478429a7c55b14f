"""The profile table, and the report as a real browser draws it."""
import base64
import json
import os
import re
import shutil
from urllib.parse import unquote

import numpy as np
import pytest

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
needs_chromium = pytest.mark.skipif(not CHROMIUM, reason="needs Chromium")

PROGRAM = """param steps = 40
region Cube = [0..60, 0..50, 0..40]
record Mark { depth: f64, count: int }
var u: [Cube] f64 border 0
var history: [0..steps, 0..3] f64
var marks: [0..7] Mark
var nothing: [0..0] f64
var waves: [0..9, 0..9] c128 = 1.0i
[(i, j, k) in Cube] u = if (i div 10 + j div 10 + k div 10) % 2 == 0 then 1 else -1
print "</script><b>not markup</b>"
iterate step in 0..steps {
  [Cube] u = (u@(1, 0, 0) + u@(-1, 0, 0) + sin(u)) / 4
  let energy = sum(u * u)
  history[step, 1] = energy
  print "step {step}: energy {energy:.3e}"
}
marks[2] = Mark(nan, 4)
output u, history, marks, nothing, waves
"""

# Appended to the page: moves a slider, and writes down what a viewer would see.
PROBE = """<script>
const pixels = canvas => [...canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data];
const seen = {text: document.querySelector("main").innerText, bold: document.querySelectorAll("pre b").length,
              curves: [...document.querySelectorAll("#convergence .curve")].map(path => path.getAttribute("d")),
              bars: document.querySelectorAll("#balance rect").length, marks: document.querySelectorAll("line.failed").length,
              broken: /NaN|undefined|Infinity/.test([...document.querySelectorAll("svg")].map(svg => svg.outerHTML)),
              slices: []};
for (const value of document.querySelector("input") ? [5, 15] : []) {
  Object.assign(document.querySelector("input"), {value}).dispatchEvent(new Event("input"));
  seen.slices.push(pixels(document.querySelector("canvas")).slice(4 * (5 * 40 + 5)).slice(0, 3));
}
for (const canvas of [...document.querySelectorAll("canvas")].slice(0, 1)) {
  const {left, top} = canvas.getBoundingClientRect();
  canvas.dispatchEvent(new PointerEvent("pointermove", {clientX: left + 2, clientY: top + 2}));
  seen.readout = document.getElementById("readout").textContent;
}
document.body.textContent = "SEEN" + encodeURIComponent(JSON.stringify(seen)) + "SEEN";
</script>"""


def view(tessel, job):
    page = tessel("report", job).stdout.strip()
    with open(page) as file:
        text = file.read()
    assert not re.search(r"\b(src|href)=|url\(|@import", text), "the page must stand alone"
    probed = tessel.write(text + PROBE, "probed.html")
    flags = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
             "--disable-component-update", "--disable-sync", f"--user-data-dir={tessel.directory}/browser",
             "--enable-logging=stderr", *(["--no-sandbox"] if os.geteuid() == 0 else [])]
    done = tessel.start_other(CHROMIUM, *flags, "--dump-dom", probed.as_uri()).wait()
    assert not re.findall("CONSOLE.*Uncaught.*", done.stderr)
    seen = json.loads(unquote(done.stdout.split("SEEN")[1]))
    assert not seen["broken"] and "undefined" not in seen["text"]
    return seen


def test_the_profile_tells_costs_by_source_line(tessel):
    table = tessel("run", tessel.write(PROGRAM), "-n", 3, "--profile").stderr
    rows = re.findall(r"^ +([\d.]+) +([\d.]+) +[\d.]+ +\d+% +(\S+) +(\S+) +(\S+) \w+ +(\d+)  (.*)$", table, re.MULTILINE)
    stencil = [row for row in rows if row[5] == "12"]
    assert stencil and all(row[2] == "40" and row[6].startswith("[Cube] u = (u@(1, 0, 0)") for row in stencil)
    assert any(row[3] != "-" and row[4] != "-" for row in stencil), "its halos are messages"
    assert sum(map(float, re.findall(r"^ +\d+\.\d{4} +([\d.]+) ", table, re.MULTILINE))) == pytest.approx(100, abs=1)


@needs_chromium
def test_the_profile_lists_every_line_of_a_fused_loop(tessel):
    tessel.write("fn total<R>(x: [R] f64) -> f64 = sum(x)", "sums.tsl")
    program = tessel.write("""import "sums.tsl"
var a, b: [0..100000] f64
iterate k in 0..20 {
  let c = a * 2 + k
  b += c
  a = sin(b)
  if total(a) == 1 { break }
}""")
    table = tessel("run", program, "--profile").stderr
    assert re.search(r"4  let c.*\s+5 \+b \+= c\s+6 \+a = sin\(b\)\s+\+sums.tsl:1", table), table


def test_a_finished_job(tessel):
    tessel("run", tessel.write(PROGRAM), "-n", 3, "--profile", "--job", "job", "--output", "out")
    seen = view(tessel, "job")
    for words in ["finished", "60 × 50 × 40 float64", "marks.depth", "empty", "history[:, 1]", "energy",
                  "(u@(1, 0, 0) + u@(-1, 0, 0) + sin(u))", "</script><b>not markup</b>"]:
        assert words in seen["text"]
    assert seen["bold"] == 0 and seen["bars"] == 3
    heights = [float(y) for y in re.findall(r",([\d.]+)", seen["curves"][0])]
    assert len(heights) == 40 and heights == sorted(heights), "the energy falls"
    (red, _, blue), (next_red, _, next_blue) = seen["slices"]
    assert red > blue and next_red < next_blue, "neighbouring squares have opposite colours"
    name, value = seen["readout"].split(" = ")
    assert name == "u[15, 0, 0]" and float(value) == pytest.approx(np.load(tessel.directory / "out/u.npy")[15, 0, 0], rel=1e-5)


@needs_chromium
def test_a_job_that_failed(tessel):
    tessel("run", tessel.write('assert false, "the reason"'), "--job", "job", status=1)
    text = view(tessel, "job")["text"]
    assert "failed" in text and "the reason" in text


@needs_chromium
def test_a_recovery_is_on_the_timeline_and_a_lost_output_is_noted(tessel):
    program = tessel.write("var x: [0..9] int\niterate k in 0..20000 { x += 1 }\noutput x")
    job = tessel.start("run", program, "-n", 2, "--simulate-machines", 2, "--job", "job", "--events", "events")
    job.wait_for_event(tessel.directory / "events", "saved")
    os.kill(tessel.status("job")["machines"][0]["workers"][0]["pid"], 9)
    job.wait()
    os.remove(tessel.directory / "x.npy")
    seen = view(tessel, "job")
    assert seen["marks"] == 1 and "last resumed from iteration" in seen["text"] and "found none" in seen["text"]


def test_a_directory_with_no_job(tessel):
    assert "holds no job" in tessel("report", ".", status=1).stderr


def test_a_large_array_of_tiny_values_is_not_drawn_as_zeros(tessel):
    tessel("run", tessel.write("var faint: [0..400, 0..400] f64 = 1e-60\noutput faint"), "--job", "job", "--output", "out")
    with open(tessel("report", "job").stdout.strip()) as page:
        assert base64.b64encode(np.full(3, 1e-60).tobytes()).decode() in page.read()


def test_the_page_replaces_a_file_as_an_output_does(tessel, tmp_path):
    tessel("run", tessel.write('print "confidential"'), "--job", "job")
    (tmp_path / "private.html").touch(0o600)
    (tmp_path / "link.html").symlink_to("private.html")
    tessel("report", "job", "-o", "link.html")
    assert (tmp_path / "link.html").is_symlink() and "confidential" in (tmp_path / "private.html").read_text()
    assert (tmp_path / "private.html").stat().st_mode & 0o777 == 0o600
    os.mkfifo(tmp_path / "pipe")
    assert "not a regular file" in tessel("report", "job", "-o", "pipe", status=1).stderr


@pytest.mark.parametrize("tiles", ["", "on 2 tiles"])
def test_the_profile_has_the_lines_inside_an_each(tessel, tiles):
    program = tessel.write(f"""var total = 0.0
each s in 0..6 {tiles} {{
  var u: [0..200000] f64 = s
  each k in 0..2 {{
    total += sum(exp(sin(u + k)))
  }}
  for t in 0..5 {{ u = sin(u) + sum(u) }}
  total += u[3]
}}
print total""")
    table = tessel("run", program, "-n", 2, "--profile").stderr
    calls = dict(re.findall(r"^ +[\d.]+ +[\d.]+ +[\d.]+ +\d+% +(\S+) +\S+ +\S+ \w+ +\d+  (.*)$", table, re.MULTILINE)[::-1])
    assert calls["12"].startswith("total += sum") and any("u = sin(u)" in line for line in calls.values()), table


def test_a_save_of_nested_members_is_counted_once(tessel):
    program = tessel.write("""var total = 0.0
each s in 0..4 {
  each k in 0..3 {
    var u: [0..100] f64 = s + k
    iterate t in 0..500 { u = sin(u) }
    total += sum(u)
  }
}
print total""")
    table = tessel("run", program, "-n", 2, "--simulate-machines", 2, "--profile").stderr
    run_s = sum(map(float, re.search(r"(\S+) s of set-up and (\S+) s of solving", table).groups()))
    assert float(re.search(r"Busy time: (\S+) s", table)[1]) < 1.5 * run_s, table
