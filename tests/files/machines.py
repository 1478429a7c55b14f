"""A job whose machines are started by hand, and may each see other files than the submitter does."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from test_changed_files import build_library

from support import copy_keys, wait_until

# Iteration k does not end while the file `hold-k` exists in the folder $PACE. A worker that fails or finishes leaves `left-PID`.
PACER = """
#include <fcntl.h>
#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char path[4096];
static const char* named(const char* what, long number) { return sprintf(path, "%s/%s-%ld", getenv("PACE"), what, number), path; }
long held(long k) {
  while (close(creat(named("reached", k), 0600)), access(named("hold", k), F_OK) == 0) usleep(1000);
  return 0;
}
long has_arrived(long i) { glob_t found; return glob("data/.tessel-*-stage-*/1-*-u.npy", 0, 0, &found) == 0; }
__attribute__((destructor)) static void leave(void) { if (getenv("PACE")) close(creat(named("left", getpid()), 0600)); }
"""


class Pace:
    def __init__(self, folder):
        self.folder = folder
        folder.mkdir()

    def hold(self, *iterations):
        for k in iterations:
            (self.folder / f"hold-{k}").touch()

    def release(self, k):
        (self.folder / f"hold-{k}").unlink()

    def has_reached(self, k):
        return (self.folder / f"reached-{k}").exists()

    def wait_for(self, k):
        wait_until(lambda: self.has_reached(k), f"iteration {k}")

    def workers_that_left(self):
        return {int(path.name.split("-")[1]) for path in self.folder.glob("left-*")}


class Machines:
    """For the submitter, `view/data` is the folder `data`. So it is for a machine, until it is given a folder of its own."""

    def __init__(self, tessel):
        if subprocess.run(["unshare", "-rm", "true"]).returncode:
            pytest.skip("there are no mount namespaces here")
        self.tessel, self.directory, self.nodes = tessel, tessel.directory, {}
        self.data, self.pace = self.directory / "data", Pace(self.directory / "pace")
        self.data.mkdir()
        for view in "view", *(f"view-{name}" for name in "abcd"):
            (self.directory / view).mkdir()
            (self.directory / view / "data").symlink_to(self.data)
        build_library(self.directory / "pacer.so", PACER)

    def write(self, text):
        externs = (f'extern fn {name}(k: int) -> int from "{self.directory}/pacer.so"\n' for name in ("held", "has_arrived"))
        self.tessel.write("".join(externs) + text)

    def own_folder(self, name):
        """From now on that machine finds a copy in place of the submitter's folder."""
        own, link = self.directory / f"data-{name}", self.directory / f"view-{name}" / "data"
        shutil.copytree(self.data, own, symlinks=True)
        link.unlink()
        link.symlink_to(own)
        return own

    def start(self, *options, prefix=()):
        places = [word for name in ("--input", "--output") if name not in options for word in (name, "view/data")]
        count = [] if "--machines" in options else ["--machines", 2]
        self.run = self.tessel.start("run", "program.tsl", "-n", 2, *count, "--interface", "lo", "--job", "job", *places, *options, prefix=prefix)
        return self.run

    def submit(self, *options, prefix=()):
        run = self.start(*options, prefix=prefix)
        wait_until(lambda: "tessel node --join" in run.stderr or "attached" in run.stderr or run.process.poll() is not None, "the invitation")
        return run

    def join(self, names, pace=None, prefix=(), scratch=True):
        """Each machine has only a copy of the job's keys and addresses."""
        for name in names:
            shutil.rmtree(self.directory / f"job-{name}", ignore_errors=True)
            copy_keys(self.directory / "job", self.directory / f"job-{name}")
            (self.directory / f"tmp-{name}").mkdir(exist_ok=True)
            mounts = f"mount --bind view-{name} view && {'true' if scratch else f'mount --bind tmp-{name} /var/tmp'}"
            own_view = ["unshare", "-rm", "sh", "-c", f'{mounts} && exec "$@"', "sh"]
            self.nodes[name] = self.tessel.start(
                "node", "--join", f"job-{name}", "--name", name, *["--scratch", "scratch/%n"] * scratch, "--simulated", "--interface", "lo",
                "--allow-memory-scratch", prefix=[*prefix, *own_view], env={"PACE": str((pace or self.pace).folder)})

    def finish(self, status=0):
        result = self.run.wait(status)
        for node in self.nodes.values():
            node.wait(None)
        return result

    def keeper(self):
        return json.loads((self.directory / "job" / "state.json").read_text())["pid"]

    def kill_submitter(self):
        keeper = self.keeper()
        self.run.signal(signal.SIGKILL)
        os.kill(keeper, signal.SIGKILL)
        wait_until(lambda: keeper not in self.tessel.processes(), "the keeper to die")

    def first(self):
        """The status of the machine that has rank 0."""
        machines = self.tessel.status("job")["machines"]
        return next(machine for machine in machines if any(worker["rank"] == 0 for worker in machine["workers"]))


@pytest.fixture
def machines(tessel):
    return Machines(tessel)
