#!/usr/bin/python3
"""Sets the replay of an iteration beside a run whose machines are network namespaces with capped links.

    bench/whole_job/capped_links.py 16 --workers 2 --width 160 --link-mbit-s 40

Nothing is fitted. The sweep's time is taken from the same job with no cap, and the cap should be low enough that the
links decide, since the machines share this host's cores. Only the links' bytes and the order of the messages are tested so.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.extend(str(Path(__file__).resolve().parents[2] / folder) for folder in ("bench/real_size", "tests"))
from faults.namespaces import SYSTEM_PATH, Namespaces
from iteration import Replay, lay_out
from rays import Survey, mistakes, program
from support import Tessel, wait_until

PAYLOAD_SHARE = 1448 / (1514 + 66 / 2)  # Of the bytes on a link: TCP's headers, and an acknowledgement for two packets.


def cap(spaces: Namespaces, name: str, megabits: float) -> None:
    for holder, device in (spaces.machine(name), "wire"), (spaces.hub, f"to-{name}"):
        words = f"tc qdisc add dev {device} root tbf rate {megabits}mbit burst 3200 latency 500ms".split()
        subprocess.run([*spaces.enter(holder), *words], check=True, env=SYSTEM_PATH)


def seconds_an_iteration(tessel: Tessel, spaces: Namespaces, survey: Survey, workers: int, job: str) -> float:
    names, interface = list(spaces.machines), ["--simulated", "--interface", spaces.SUBNET]
    run = tessel.start("run", tessel.write(program()), *survey.settings(45), "-n", len(names) * workers, "--machines", len(names),
                       "--checkpoint", "off", "--profile", "--job", job, *interface, prefix=spaces.enter(spaces.hub))
    wait_until(lambda: (tessel.directory / job / "addresses" / "client").exists() or run.process.poll() is not None, timeout=600)
    for name in names:
        tessel.start("node", "--join", job, "--scratch", f"scratch/{name}", "--name", name, *interface, prefix=spaces.enter(spaces.machine(name)))
    if wrong := mistakes(run.wait(timeout=900).stdout, survey.exact_sums()):
        raise SystemExit("wrong answers: " + "; ".join(wrong))
    return json.loads((tessel.directory / job / "summary.json").read_text())["median_iteration_s"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("machines", type=int)
    parser.add_argument("--workers", type=int, default=1, help="on each")
    parser.add_argument("--width", type=int, default=160, help="of the grid")
    parser.add_argument("--link-mbit-s", type=float, default=40)
    args = parser.parse_args()
    survey = Survey.typical(args.width)
    with tempfile.TemporaryDirectory() as directory, Tessel(directory) as tessel:
        spaces = Namespaces(tessel)
        for number in range(args.machines):
            spaces.machine(f"m{number}")
        free_s = seconds_an_iteration(tessel, spaces, survey, args.workers, "free")
        machines = lay_out(survey, args.machines, args.workers)
        sweep_s = free_s / max(machine.work for machine in machines)
        modelled_s = Replay(machines, sweep_s, args.link_mbit_s * 1e6 / 8 * PAYLOAD_SHARE, 0).seconds_an_iteration()
        print(f"an iteration takes {1e3 * free_s:.1f} ms with no cap, and is modelled at {1e3 * modelled_s:.1f} ms with it", flush=True)
        for name in spaces.machines:
            cap(spaces, name, args.link_mbit_s)
        capped_s = seconds_an_iteration(tessel, spaces, survey, args.workers, "capped")
        print(f"it takes {1e3 * capped_s:.1f} ms: the model gives {modelled_s / capped_s:.2f} of that")


if __name__ == "__main__":
    main()
