"""A job without `--job` ends with its command, so it can never overwrite the results of the next."""

import shutil
import signal
import time
from random import Random

from promises.machines import signal_process
from promises.programs import prepare
from support import Tessel, files_in


def _wait(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.01)
    return condition()


def run_unnamed(seed, directory):
    """The first run has another parameter. Its command dies, perhaps while its machines are frozen."""
    random, findings = Random(seed), []
    program, here = prepare(directory / "shelf", "writing", 6), directory / str(seed)
    shutil.rmtree(here, ignore_errors=True)
    here.mkdir()
    (trace := here / "trace").touch()
    words = ["run", *program.arguments, "-n", 3, "--output", "out", "--scratch", "scratch", "--allow-memory-scratch"]
    words += random.choice([["--simulate-machines", 3], ["--simulate-machines", 2, "--spares", 1],
                            ["--simulate-machines", 2, "--checkpoint", "off"], []])
    step, number = random.choice([1, random.randint(1, 600), 599]), random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGHUP])
    with Tessel(here) as first, Tessel(here) as second:
        command = first.start(*words, "--set", "salt=2", env={"PROBE_TRACE": str(trace), "PROBE_PACE": "4000"})
        _wait(lambda: f" {step} " in trace.read_text() or command.process.poll() is not None, 200)
        frozen = [pid for pid in first.processes() if pid != command.pid] * (random.random() < 0.5)
        for pid in frozen:
            signal_process(pid, signal.SIGSTOP)
        signal_process(command.pid, number)
        _wait(lambda: command.process.poll() is not None, 5)
        signal_process(command.pid, signal.SIGKILL)
        second(*words)
        for pid in frozen:
            signal_process(pid, signal.SIGCONT)
        if not _wait(lambda: not first.processes(), 60):
            findings.append(("leaves", f"{first.processes()} outlived their command"))
    for folder in (here / "out").glob("tessel-job-*"):
        shutil.rmtree(folder)
    found = files_in(here / "out")
    if wrong := [name for name, digest in program.files.items() if found.get(name) != digest]:
        findings.append(("same bytes", f"{sorted(wrong)[:8]} are wrong, after {number.name} at {step}, {len(frozen)} frozen: {words[-4:]}"))
    if not findings:
        shutil.rmtree(here)
    return {"seed": seed, "findings": findings}
