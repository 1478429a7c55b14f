#!/usr/bin/python3
"""Runs the yardstick's versus.py without and with checkpoints, and publishes what it measured.

Every pair of times goes to bench/results/main-job.json, from which the plot beside it and the
table in README.md are drawn.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RESULTS = ROOT / "bench/results/main-job.json"
SHAPES = ["grid", "rays", "latency", "skew"]
MODES = {"off": "No checkpoints", "on": "Checkpoints on both sides"}
PAIR = re.compile(r"(\w+): MPI ([\d.]+) s, Tessel ([\d.]+) s")


def measure(args, mode):
    """Returns {shape: [[MPI's seconds, Tessel's], ...]}."""
    command = [ROOT / "bench/yardstick/versus.py", "-n", args.n, "--outer", args.outer]
    command += ["--repeats", args.repeats] + ["--checkpoints"] * (mode == "on")
    pairs = {shape: [] for shape in SHAPES}
    with subprocess.Popen(map(str, command), cwd=ROOT, stdout=subprocess.PIPE, text=True) as versus:
        for line in versus.stdout:
            print(line, end="", flush=True)
            if found := PAIR.match(line):
                pairs[found[1]].append([float(found[2]), float(found[3])])
    if versus.returncode:
        sys.exit("a run failed, so nothing was published")
    return pairs


def ratios(pairs):
    """Returns the median, least and greatest of Tessel's time over MPI's."""
    each = [ours / theirs for theirs, ours in pairs]
    return statistics.median(each), min(each), max(each)


def table(results):
    lines = [f"| Shape | {' | '.join(MODES.values())} |", "|---|---|---|"]
    for shape in SHAPES:
        cells = ["**{:.2f}** ({:.2f}-{:.2f})".format(*ratios(results[m][shape])) for m in MODES]
        lines.append(f"| `{shape}` | {' | '.join(cells)} |")
    means = [statistics.geometric_mean(ratios(results[m][s])[0] for s in SHAPES) for m in MODES]
    lines.append("| Geometric mean | {:.2f} | {:.2f} |".format(*means))
    return "\n".join(lines) + f"\n\n{results['setting']}\n"


def plot(results):
    import matplotlib

    matplotlib.use("svg")
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "tessel"})
    from matplotlib import pyplot

    figure, axes = pyplot.subplots(figsize=(7, 2.8), layout="constrained")
    for offset, colour, (mode, label) in zip((-0.19, 0.19), ("#9db8d2", "#1f5f99"), MODES.items()):
        middle, low, high = zip(*(ratios(results[mode][shape]) for shape in SHAPES))
        spread = [[m - x for m, x in zip(middle, low)], [x - m for m, x in zip(middle, high)]]
        places = [i + offset for i in range(len(SHAPES))]
        axes.barh(places, middle, 0.36, xerr=spread, color=colour, label=label)
    axes.axvline(1, color="#b3402a")
    axes.set_yticks(range(len(SHAPES)), SHAPES)
    axes.invert_yaxis()
    axes.set_xlabel("Tessel's wall time over hand-written MPI's (less is better)")
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(loc="lower center", bbox_to_anchor=(0.5, 1), ncols=2, frameon=False)
    figure.savefig(RESULTS.with_suffix(".svg"), metadata={"Date": None})


def publish(results):
    plot(results)
    readme = ROOT / "README.md"
    marked = re.compile(r"(<!-- scripts/bench -->\n).*(<!-- end -->)", re.S)
    readme.write_text(marked.sub(lambda old: old[1] + table(results) + old[2], readme.read_text()))
    print(table(results))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-n", type=int, default=len(os.sched_getaffinity(0)), help="processes")
    parser.add_argument("--outer", type=int, default=40, help="passes of 200 iterations")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--redraw", action="store_true", help="publish the stored results again")
    args = parser.parse_args()
    if not args.redraw:
        processor = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
        results = {mode: measure(args, mode) for mode in MODES}
        results["setting"] = (
            f"Median (range) of {args.repeats} alternating runs of {200 * args.outer:,} iterations,"
            f" {args.n} processes, {processor[1] if processor else 'one machine'}."
        )
        RESULTS.parent.mkdir(exist_ok=True)
        RESULTS.write_text(json.dumps(results, indent=1) + "\n")
    publish(json.loads(RESULTS.read_text()))


if __name__ == "__main__":
    main()
