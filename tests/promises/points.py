"""A job on one machine goes on from its last restart point, on any processes and with its tunable changed."""

import shutil
import signal
import time
from pathlib import Path
from random import Random

from faults.traces import steps_in
from promises.disks import Disk
from promises.machines import signal_process
from promises.programs import prepare
from promises.steering import as_tuned, wrong_changes
from support import Tessel, events_in, files_in, wait_until


def run_pointed(seed: int, directory: Path) -> dict:
    random, findings, story, asked = Random(seed), [], [], {}
    program, here = prepare(directory / "shelf", "steered", 6), directory / str(seed)
    shutil.rmtree(here, ignore_errors=True)
    disk, trace, events = Disk(here / "disk", here / "job"), here / "trace", here / "events"
    words = ["run", *program.arguments, "--job", "job", "--output", "out", "--events", events, "--save-period", 1]
    with Tessel(here) as tessel:
        for number in range(rounds := random.randint(3, 7)):
            point = max((event["iteration"] for event in events_in(events, "restart_point")), default=0)
            if point and random.random() < 0.6:
                asked[number + 2] = point
            trace.write_text("")
            probe = {"LD_PRELOAD": program.probe, "PROBE_TRACE": trace, "PROBE_PACE": 20_000, "PROBE_SCRATCH": disk.scratch,
                     "PROBE_HISTORY": disk.histories[-1].directory}
            options = ["-n", random.randint(1, 4), *["--set", f"step={max(asked, default=1)}"] * bool(asked)]
            run = tessel.start(*words, *options, env={name: str(value) for name, value in probe.items()})
            wait_until(lambda run=run: trace.read_text().endswith("\n") or run.process.poll() is not None, "an iteration", 300)
            fault = random.choice(["kill", "power_cut", "kill_worker", "stop"]) if number < rounds - 1 else "none"
            time.sleep(random.uniform(0, random.choice([0.1, 1.5, 1.5])))
            if fault == "stop":
                run.process.send_signal(signal.SIGINT)
            elif fault == "kill_worker":
                for pid in {step.pid for step in steps_in(trace)[-1:]} & tessel.processes().keys():
                    signal_process(pid, signal.SIGKILL)
            elif fault != "none":
                tessel.kill_all()
            result = run.wait(None)
            wait_until(lambda: not tessel.processes(), "the workers to leave")
            if fault == "power_cut":
                disk.lose_unsynced(random)
            story.append(f"{options}, then {fault}: status {result.returncode}\n{result.stderr}")
            if (first := min((step.iteration for step in steps_in(trace)), default=0)) <= point:
                findings.append(("restart point", f"run {number} began with iteration {first}, after a point at {point}"))
            if result.returncode == 0:
                break
    # Each run tells of the earlier changes again.
    tuned = list({(one["iteration"], one["values"]["step"]): one for one in events_in(events, "tuned")}.values())
    program = as_tuned(program, tuned, here / "out")
    if (result.returncode, result.stdout, files_in(here / "out")) != (0, program.printed, program.files):
        findings.append(("same bytes", f"status {result.returncode}, or the lines or files, are not the twin's"))
    if text := wrong_changes(tuned, asked):
        findings.append(("tuning", text))
    (here / "story").write_text("\n".join([*story, result.stdout]))
    if not findings:
        shutil.rmtree(here)
    return {"seed": seed, "findings": findings}
