#!/usr/bin/python3
"""What checkpoints cost: a job's time with them over its time without, on the same two simulated machines.

    bench/checkpoints.py grid rays history --outer 5

A job is a shape of the main job, or `history`, a wavefield's growing history. The runs alternate, and must
give the same bytes. What is written is counted at the disk, so the machine should be otherwise idle.
Run it in the project's root.
"""

import argparse
import hashlib
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent


def bytes_written(folder):
    device = os.stat(folder).st_dev
    return int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[6]) * 512


def arguments_of(job, options):
    if job == "history":
        return ["bench/everyday/programs/grids/wavefield_history.tsl", *(f"--set={one}" for one in options.history.split())]
    data = options.inputs / job
    if not data.exists():
        subprocess.run([HERE / "yardstick/generate.py", job, data], check=True, stdout=subprocess.DEVNULL)
    return ["examples/tomography.tsl", "--input", data, "--params", data / "params.json", f"--set=outer={options.outer}"]


def run(command, checkpoint, work):
    """Returns the figures of one run, and a hash of its results."""
    shutil.rmtree(work, ignore_errors=True)
    work.mkdir()
    os.sync()
    places = ["--job", work / "job", "--output", work / "out", "--events", work / "events"]
    written, start = bytes_written(work), time.monotonic()
    done = subprocess.run([*command, *places, "--checkpoint", checkpoint], check=True, stdout=subprocess.PIPE)
    figures = {"s": time.monotonic() - start, "GB": (bytes_written(work) - written) / 1e9}
    summary = json.loads((work / "job/summary.json").read_text())
    figures |= {"saves": (work / "events").read_text().count('"saved"'), "solve s": summary["solve_s"],
                "median ms": 1e3 * summary["median_iteration_s"], "slowest 1% ms": 1e3 * summary["slowest_iterations_s"]}
    results = hashlib.sha256(done.stdout)
    for path in sorted((work / "out").glob("*")):
        results.update(path.read_bytes())
    return figures, results.digest()


def compare(job, options, work):
    command = [options.tessel, "run", *arguments_of(job, options), "-q", f"-n{options.n}", "--simulate-machines=2"]
    builds_kernels = "--set=steps=0" if job == "history" else "--set=outer=0"
    run([word for word in command if not str(word).startswith(builds_kernels[:-1])] + [builds_kernels], "off", work)
    ratios = []
    for _ in range(options.repeats):
        (off, expected), (on, results) = run(command, "off", work), run(command, "on", work)
        assert results == expected, f"{job} gave other results with checkpoints"
        ratios.append(on["s"] / off["s"])
        print(f"{job}, off/on:", ", ".join(f"{name} {off[name]:.3g}/{on[name]:.3g}" for name in on), flush=True)
    print(f"{job}: on over off {statistics.median(ratios):.2f} ({min(ratios):.2f}-{max(ratios):.2f})", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("jobs", nargs="*", default=["grid", "rays", "latency", "skew", "history"])
    parser.add_argument("-n", type=int, default=len(os.sched_getaffinity(0)), help="processes")
    parser.add_argument("--outer", type=int, default=40)
    parser.add_argument("--history", default="n=2000 steps=12000 every=48", help="that program's parameters")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--tessel", default="build/bin/tessel")
    parser.add_argument("--inputs", type=Path, help="keeps the generated inputs for next time")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        options.inputs = options.inputs or Path(folder)
        for job in options.jobs:
            compare(job, options, Path(folder) / "run")


if __name__ == "__main__":
    main()
