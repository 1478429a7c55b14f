#!/usr/bin/python3
"""Times an output to the submitter, and then that file as an input, on machines that have no directory in common.

    bench/sharing_nothing.py --machines 3 --width 512

The machines are mount namespaces on this host, and the bytes cross loopback under TLS. An output's time includes its hash and its sync.
"""

import argparse
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from support import Tessel, events_in, wait_until

PROGRAMS = {
    "nothing": "var u: [0..n, 0..n, 0..n] f64\n[(i, j, k) in region_of(u)] u = (i * n + j) * n + k\nprint u[1, 1, 1]",
    "output": "var u: [0..n, 0..n, 0..n] f64\n[(i, j, k) in region_of(u)] u = (i * n + j) * n + k\noutput u",
    "input": "input u: [0..n, 0..n, 0..n] f64\nassert all[(i, j, k) in region_of(u)](u == (i * n + j) * n + k)",
}


def seconds_of(tessel: Tessel, name: str, args: argparse.Namespace) -> float:
    run = tessel.start("run", tessel.write(f"param n = {args.width}\n{PROGRAMS[name]}"), "-n", args.machines, "--machines", args.machines,
                       "--tiles", args.tiles or args.machines, "--interface", "lo", "--job", name, "--events", f"{name}.json",
                       "--input", "data", "--output", "data")
    wait_until(lambda: "tessel node --join" in run.stderr or run.process.poll() is not None, "the invitation")
    for machine in range(args.machines):
        (tessel.directory / f"data-{machine}").mkdir(exist_ok=True)
        tessel.start("node", "--join", name, "--name", f"m{machine}", "--scratch", "scratch/%n", "--simulated", "--interface", "lo",
                     prefix=["unshare", "-rm", "sh", "-c", f'mount --bind data-{machine} data && exec "$@"', "sh"])
    run.wait()
    started, finished = (events_in(tessel.directory / f"{name}.json", event)[0]["time"] for event in ("started", "finished"))
    return float(finished - started)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--machines", type=int, default=3)
    parser.add_argument("--width", type=int, default=512)
    parser.add_argument("--tiles", type=int)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Tessel(directory) as tessel:
        (tessel.directory / "data").mkdir()
        filling = seconds_of(tessel, "nothing", args)
        for name in "output", "input":
            seconds = seconds_of(tessel, name, args)
            print(f"{name}: {seconds:.2f} s, {8e-9 * args.width**3 / seconds:.2f} GB/s; filling the array alone takes {filling:.2f} s", flush=True)


if __name__ == "__main__":
    main()
