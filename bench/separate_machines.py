#!/usr/bin/python3
"""The three measurements that need separate machines.

    bench/separate_machines.py prepare KIT         here, with MPICH installed; then copy KIT and the build to every machine
    bench/separate_machines.py weak|mpi|full KIT --index I --machines M --each CORES \\
        --leader HOST --interface NAME --work DIR --results DIR        on every machine at once
    bench/separate_machines.py report RESULTS      here again, on machine 0's results; the full size takes a quarter of an hour

weak  1e7 cells on each of 4, 16, 64... machines, as far as there are any. The aim is 80% of the first speed.
mpi   the four shapes with checkpoints, three pairs of each. The aim is half of MPI's time. Machine 0 then checks for some minutes, alone.
full  2e10 cells, with one spare, on 97 machines of 4 cores and 16 GB, and 24 GB of disk. Destroy one of them, not the first or the last,
      once RESULTS/full-0.events on machine 0 shows a save of iteration 25 or later.

Options that it does not know go to machines.py.
"""

import argparse
import json
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from functools import cache
from pathlib import Path
from typing import Any

from real_size import rays

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "tests"))
from support import Tessel  # noqa: E402

SHAPES = ["latency", "skew", "rays", "grid"]
FACE_BYTES = 8 * 215**2  # Of a cube of 1e7 cells.


def call(*words: Any, **options: Any) -> None:
    subprocess.run([str(word) for word in words], check=True, **options)


def prepare(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as directory, Tessel(directory) as tessel:
        tessel("run", tessel.write("print 1"), "-n", 2, "--simulate-machines", 2, "--job", "job")
        shutil.copytree(tessel.directory / "job/keys", args.folder / "keys", ignore=shutil.ignore_patterns("version"), dirs_exist_ok=True)
    for shape in SHAPES:
        call(HERE / "yardstick/generate.py", shape, args.folder / shape, *["--size", 16] * args.rehearse)
    call("make", "-C", HERE / "yardstick", "mpi", f"OUT={args.folder}", "MPICXX=mpicxx.mpich", "CXXFLAGS=-O3 -march=x86-64-v3")


def measure(args: argparse.Namespace, others: list[str]) -> None:
    def run(name: str, machines: int, *words: Any) -> None:
        if args.index < machines:
            with (args.results / f"{name}.jsonl").open("w") as lines:
                call(HERE / "machines.py", *words, *others, "--name", name, "--index", args.index, "--machines", machines, "--results", args.results,
                     "--keys", args.folder / "keys", "--inputs", args.folder, "--rivals", args.folder, stdout=lines)

    args.results.mkdir(parents=True, exist_ok=True)
    if args.what == "mpi":
        run("mpi", args.machines, *(f"{side}:{shape}:1:200" for shape in SHAPES for _ in range(3) for side in ("tessel", "mpi")))
    elif args.what == "full":
        run("full", args.machines, f"tessel:real:{100 if args.rehearse else 2714}:100", "--spares", 1)
    else:
        for machines in (count for count in (256, 64, 16, 4) if count <= args.machines):  # The most first, so that none waits for its turn.
            width = round((machines * (1e4 if args.rehearse else 1e7)) ** (1 / 3))
            run(f"weak-{machines}", machines, "links:faces:8:200", f"links:faces:{FACE_BYTES}:50", *[f"tessel:real:{width}:100:off"] * 3, f"tessel:real:{width}:100")


@cache
def exact_sums(width: int) -> dict[str, int]:
    return rays.Survey.typical(width).exact_sums()


def report(results: Path) -> None:
    groups: dict[tuple[int, str], list[dict[str, Any]]] = defaultdict(list)
    for line in (json.loads(line) for path in results.glob("*.jsonl") for line in path.read_text().splitlines()):
        if "checked" not in line:
            groups[line["machines"], line["run"]].append(line)
        elif ":real:" not in line["checked"]:
            print(line["checked"], line["verdict"])

    def median(runs: list[dict[str, Any]], figure: str) -> float:
        return statistics.median(run.get(figure, float("nan")) for run in runs)

    for (machines, name), runs in sorted(groups.items()):
        side, shape, size = name.split(":")[:3]
        if shape == "real":
            wrong = [mistake for run in runs for mistake in rays.mistakes(run.get("printed", ""), exact_sums(int(size)))]
            print(f"{name} on {machines}: the median iteration takes {median(runs, 'median_iteration_s'):.4f} s, and the job",
                  f"{median(runs, 'wall_s'):.1f};", "; ".join(wrong) or "right", flush=True)
        elif side == "links":
            print(f"{name} on {machines}: {median(runs, 'median_iteration_s'):.4f} s a swap")
        elif side == "tessel":
            rival = groups[machines, name.replace("tessel", "mpi")]
            print(f"{shape} on {machines}: {median(runs, 'wall_s') / median(rival, 'wall_s'):.2f} of MPI's time")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument("what", choices=["prepare", "weak", "mpi", "full", "report"])
    parser.add_argument("folder", type=lambda name: Path(name).resolve())
    parser.add_argument("--index", type=int)
    parser.add_argument("--machines", type=int)
    parser.add_argument("--results", type=Path)
    parser.add_argument("--rehearse", action="store_true", help="with next to no data")
    args, others = parser.parse_known_args()
    if args.what == "prepare":
        prepare(args)
    elif args.what == "report":
        report(args.folder)
    elif None in (args.index, args.machines, args.results):
        parser.error("a measurement needs --index, --machines and --results")
    else:
        measure(args, others)


if __name__ == "__main__":
    main()
