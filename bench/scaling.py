#!/usr/bin/python3
"""Fits the cost model of journal/scaling-at-0.1.0.md to runs on separate machines, and draws its plot.

The runs come from bench/machines.py. The model is fitted to the small ones of exchange.json alone, and
then tried on its larger ones, and on later.json: a later build, on other machines. The plot is of machines.json.
"""

import json
import math
import statistics
from collections import defaultdict
from pathlib import Path

import numpy as np
from scipy.optimize import nnls

RESULTS = Path(__file__).resolve().parent / "results" / "machines.json"
TERMS = ["ns a cell", "ns a nonzero", "ms a stage", "ms a hop", "us a packet", "ns a byte"]


def stages(machines):
    """The dependent hops of an iteration: two rounds, each climbing groups of eight machines."""
    return 2 * math.ceil(math.log(machines, 8) - 1e-9)


def hops(run):
    """Over the network, of an iteration's two sparse exchanges. The rays of `latency` ride in a round instead."""
    return 0 if run["shape"] == "latency" else 2 if run["machines"] < 48 else 4


def terms(run):
    per_process = [run["cells"] / run["processes"], run["nonzeros"] / run["processes"]]
    packets, sent = (run[count] / run["iterations"] / run["machines"] for count in ("packets", "network_bytes"))
    return [*(1e-6 * count for count in per_process), stages(run["machines"]), hops(run), 1e-3 * packets, 1e-6 * sent]


def medians(runs, side):
    """One run for each shape and size, with the median milliseconds of an iteration."""
    groups = defaultdict(list)
    for run in runs:
        if run["side"] == side and run["checkpoints"]:
            groups[run["processes"], run["shape"]].append(run)
    return [
        group[0] | {"ms": statistics.median(1e3 * run["solve_s"] / run["iterations"] for run in group)}
        for _, group in sorted(groups.items())
    ]


def is_fitted(run):
    return run["machines"] <= 16


def fit(points):
    """Least squares on the relative error, with no negative cost."""
    rows = np.array([np.array(terms(point)) / point["ms"] for point in points])
    return nnls(rows, np.ones(len(points)))[0]


def plot(runs):
    import matplotlib

    matplotlib.use("svg")
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "tessel"})
    from matplotlib import pyplot

    titles = {"grid": "Weak: grid, 64³ cells a machine", "latency": "Strong: latency", "skew": "Strong: skew"}
    figure, panels = pyplot.subplots(1, 3, figsize=(9, 2.9), layout="constrained")
    for axes, (shape, title) in zip(panels, titles.items()):
        for side, label in ("mpi", "MPI"), ("tessel", "Tessel"):
            points = [point for point in medians(runs, side) if point["shape"] == shape]
            axes.plot([point["processes"] for point in points], [point["ms"] for point in points], "o-", label=label)
        counts = [point["processes"] for point in points]
        axes.set(title=title, xscale="log", xlabel="processes", ylim=0)
        axes.set_xticks(counts, map(str, counts))
        axes.minorticks_off()
    panels[0].set_ylabel("ms an iteration")
    panels[0].legend()
    figure.savefig(RESULTS.with_suffix(".svg"), metadata={"Date": None})


def main():
    points, later = (medians(json.loads(RESULTS.with_name(name).read_text()), "tessel") for name in ("exchange.json", "later.json"))
    costs = fit([point for point in points if is_fitted(point)])
    print(", ".join(f"{cost:.1f} {term}" for cost, term in zip(costs, TERMS)))
    for point in points + later:
        model = costs @ terms(point)
        print("later   " if point in later else "fitted  " if is_fitted(point) else "held out", end=" ")
        print(f"{point['shape']:8}{point['processes']:5} processes: {point['ms']:6.1f} ms, model {model:6.1f} ({model / point['ms']:.2f})")
    plot(json.loads(RESULTS.read_text()))


if __name__ == "__main__":
    main()
