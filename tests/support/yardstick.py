"""The main job: its inputs, its command and its independent checker."""

import subprocess

from .command import ROOT

PROGRAM = ROOT / "examples" / "tomography.tsl"
OUTPUTS = ["histogram.npy", "history.npy", "model.npy", "residual.npy"]


def _run(script, *arguments):
    words = [str(word) for word in (ROOT / "bench" / "yardstick" / script, *arguments)]
    done = subprocess.run(words, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def generate(shape, directory, size=()):
    _run("generate.py", shape, directory, *(["--size", *size] if size else []))
    return directory


def command(inputs, outputs, outer=40, inner=200):
    """The arguments of `tessel` that run the main job."""
    files = ["--input", inputs, "--params", inputs / "params.json", "--output", outputs]
    return ["run", PROGRAM, *files, "--set", f"outer={outer}", "--set", f"inner={inner}"]


def check(inputs, outputs, outer=40, inner=200, replay=False):
    _run("check.py", inputs, outputs, "--outer", outer, "--inner", inner, *(["--replay"] if replay else []))
