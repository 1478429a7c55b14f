"""A job that waits at whichever iteration a test names, so that nothing depends on timing."""

import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from support import events_in, wait_until

PROGRAM = """param step = 1
var u: [0..100] int
iterate k in 0..300 {
  u += step + held(k)
  if k == 10 { write u to "early.npy" }
  if k % 100 == 99 { write u to "latest.npy" }
  print k
}
print sum(u)
output u
"""
JOINING = ["--machines", 2]
SIMULATED = ["--simulate-machines", 2, "--allow-memory-scratch"]


def printed(step=1):
    return "".join(f"{line}\n" for line in [*range(300), 30000 * step])


def elsewhere():
    """A prefix for a command that shares every directory, but has no way to any machine."""
    prefix = ["unshare", "-rn", "sh", "-ec", 'PATH=$PATH:/usr/sbin:/sbin; ip link set lo up; exec "$@"', "-"]
    if subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("there are no network namespaces here")
    return prefix


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


class Held:
    def __init__(self, tessel):
        self.tessel, self.directory, self.nodes = tessel, tessel.directory, {}
        self.library, self.job, self.out = (self.directory / name for name in ("held.so", "job", "out"))
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", f'-DHERE="{self.directory}"', source, "-o", self.library], check=True)
        self.write(PROGRAM)
        (self.directory / "trace").touch()
        self.allow(0)

    def write(self, text):
        self.tessel.write(f'extern fn held(k: int) -> int from "{self.library}"\n{text}', "held.tsl")

    def failing(self, call, part, nth=0):
        """An environment; see held.c."""
        order = self.tessel.environment.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
        return {"LD_PRELOAD": str(self.library), "FAIL": f"{call} {part} {nth}", "ASAN_OPTIONS": order}

    def arguments(self, *options):
        return ["held.tsl", "-n", 2, "--tiles", 4, "--output", "out", "--events", "events", "--interface", "lo", *options]

    def submit(self, *options, **how):
        return self.tessel.start("run", *self.arguments("--job", "job", *options), **how)

    def submit_and_join(self, *options, names="ab"):
        run = self.submit(*JOINING, *options)
        wait_until(lambda: "waiting for" in run.stderr or run.process.poll() is not None, "the invitation")
        for name in names * (run.process.poll() is None):
            words = ["--name", name, "--scratch", f"scratch/{name}", "--simulated", "--allow-memory-scratch"]
            self.nodes[name] = self.tessel.start("node", "--join", "job", *words, "--interface", "lo")
        return run

    def allow(self, limit=10**9):
        self.tessel.write(str(limit), "new").rename(self.directory / "limit")

    def trace(self):
        """Each k, once for each worker that has come to it."""
        return [int(line.split()[0]) for line in set((self.directory / "trace").read_text().split("\n")[:-1])]

    def events(self, name):
        return events_in(self.directory / "events", name)

    def run_to(self, k, saves=True):
        """Returns once the workers wait at k, and the saves on the way are announced."""
        self.allow(k)
        wait_until(lambda: self.trace().count(k) >= 2, f"iteration {k}")
        if saves and k > 50:
            wait_until(lambda: any(event["iteration"] >= k - 50 for event in self.events("saved")), "a save")

    def keepers(self):
        return [pid for pid, name in self.tessel.processes().items() if name == "tessel-keeper"]

    def kill_submitter(self, run):
        send([run.pid, *self.keepers()], signal.SIGKILL)
        wait_until(lambda: not self.keepers(), "the keeper to go")

    def signal_nodes(self, number, names="ab"):
        for name in names:
            with suppress(ProcessLookupError):
                self.nodes[name].signal(number)

    def kill_everything(self):
        send(self.tessel.processes(), signal.SIGSTOP)
        self.tessel.kill_all()

    def wait_until_gone(self):
        wait_until(lambda: not self.tessel.processes(), "the job's processes to leave")
