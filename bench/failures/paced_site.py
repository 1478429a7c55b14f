"""The main job at a fixed pace, on machines that each have a network and a boot id of their own. It needs root."""

import json
import os
import random
import signal
import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))
from faults.namespaces import SYSTEM_PATH, Namespaces
from support import Tessel, events_in, wait_until, yardstick

WORKING, PASSES = 6, 20


def prepare(tessel: Tessel) -> None:
    """Leaves the program, its inputs and the right outputs in that directory."""
    library = tessel.directory / "pace.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("pace.c"), "-o", library], check=True)
    text = yardstick.PROGRAM.read_text().replace("1048576", "4096").replace("  return rr\n", "  assert pace(done) == 0\n  return rr\n")
    tessel.write(f'extern fn pace(step: int) -> int from "{library}"\n' + text)
    tessel(*command(tessel.directory, yardstick.generate("rays", tessel.directory / "inputs", [12]), Path("expected")), "-n", 1)


def command(prepared: Path, inputs: Path, outputs: Path) -> list[object]:
    return ["run", prepared / "program.tsl", *yardstick.command(inputs, outputs, PASSES)[2:], "--tiles", 3 * WORKING]


class Machine:
    def __init__(self, site: "Site", number: int) -> None:
        self.site, self.name, self.rack = site, f"m{number}", f"rack{number % 3}"
        self.folder = site.tessel.directory / self.name
        self.disk = self.folder / "disk"
        self.disk.mkdir(parents=True)
        (self.folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
        self.prefix = site.spaces.enter(site.spaces.machine(self.name))
        self.run(f"mount --bind {self.folder}/boot_id /proc/sys/kernel/random/boot_id")
        if site.has_disks:
            self.run(f"cd {self.folder}; mkfs.ext4 -q image 256M; mount -o loop image disk")
        self.node: subprocess.Popen[bytes] | None = None
        self.away_until = 0.0

    def run(self, script: str) -> None:
        subprocess.run([*self.prefix, "sh", "-ec", script], check=True, env=SYSTEM_PATH, capture_output=True)

    def start_if_due(self) -> None:
        if time.time() < self.away_until or (self.node and self.node.poll() is None):
            return
        words = ["--join", self.site.job, "--name", self.name, "--scratch", self.disk, "--failure-domain", self.rack, "--interface", Namespaces.SUBNET]
        environment = {"AILMENTS": str(self.folder), "STEPS": str(self.site.steps), "TESSEL_PIN": "0"}
        self.node = self.site.tessel.start("node", *words, env=environment, prefix=self.prefix).process
        self.away_until = time.time() + 2

    def signal(self, number: int) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.node.pid, number)

    def workers(self) -> list[int]:
        found = []
        for pid, name in self.site.tessel.processes().items():
            with suppress(ProcessLookupError):
                if name == "tessel-worker" and os.getpgid(pid) == self.node.pid:
                    found.append(pid)
        return found

    def kill(self, away_s: float = 5) -> None:
        self.away_until = time.time() + away_s
        self.signal(signal.SIGKILL)

    def unplug(self) -> None:
        self.site.spaces.isolate(self.name)

    def plug_in(self) -> None:
        self.site.spaces.mend()

    def cut_power(self) -> None:
        self.unplug()
        self.kill(away_s=1e9)


class Site:
    def __init__(self, tessel: Tessel, prepared: Path, spares: int = 3, options: tuple[str, ...] = (), has_server: bool = False,
                 has_disks: bool = False) -> None:
        """Unless it `has_disks`, each machine has a folder on the host's."""
        self.has_disks = has_disks
        self.tessel, self.share, self.steps = tessel, tessel.directory / "share", tessel.write("", "steps")
        self.job, self.outputs = self.share / "job", self.share / "out"
        self.share.mkdir()
        subprocess.run(["cp", "-r", prepared / "inputs", self.share], check=True)
        self.spaces = Namespaces(tessel)
        self.hub = self.spaces.enter(self.spaces.hub)
        if has_server:
            self.server = tessel.start_other(*self.hub, "bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", self.share, self.share)
            wait_until(lambda: subprocess.run([*self.hub, "mountpoint", "-q", self.share]).returncode == 0, "the file server")
        self.machines = [Machine(self, number) for number in range(WORKING + spares)]
        self.command = tessel.start(*command(prepared, self.share / "inputs", self.outputs), "-n", WORKING, "--machines", WORKING, "--spares", spares,
                                    "--job", self.job, "--events", "events", "--interface", Namespaces.SUBNET, *options, prefix=self.hub)
        wait_until((self.job / "addresses/client").exists, "the job's directory")
        self.struck = 0.0

    def wait(self, seconds: float, condition: Callable[[], object] = lambda: False) -> None:
        """Meanwhile it starts nodes that have died, as a site's launcher would."""
        end = time.time() + seconds
        while time.time() < end and self.command.process.poll() is None and not condition():
            for machine in self.machines:
                machine.start_if_due()
            time.sleep(max(0, min(0.1, end - time.time())))

    def first_ends(self) -> list[float]:
        """When each iteration was first done."""
        firsts: dict[str, float] = {}
        for line in self.steps.read_text().split("\n")[:-1]:
            step, moment = line.split()
            firsts.setdefault(step, float(moment))
        return sorted(firsts.values())

    def events(self, kind: str) -> list[dict[str, object]]:
        return events_in(self.tessel.directory / "events", kind)

    def roles(self) -> tuple[Machine, list[Machine], list[Machine]]:
        """The coordinator, and in a random order the others that work, and the spares."""

        def running() -> list[dict[str, object]]:
            status = json.loads(self.tessel("status", self.job, "--json", prefix=self.hub).stdout)
            return status["machines"] if status["state"] == "running" else []

        listed = wait_until(running, "the job to run")
        random.shuffle(listed)
        by_name = {machine.name: machine for machine in self.machines}
        coordinator = next(by_name[one["name"]] for one in listed if one["coordinator"])
        others = [one for one in listed if not one["coordinator"]]
        return coordinator, [by_name[one["name"]] for one in others if one["workers"]], [by_name[one["name"]] for one in others if not one["workers"]]

    def strike(self) -> Machine:
        """Starts the minute that is measured. Returns a machine that works and does not coordinate."""
        victim = self.roles()[1][0]
        self.struck = self.struck or time.time()
        return victim

    def is_in_minute(self) -> bool:
        return time.time() < (self.struck or time.time()) + 60 and self.command.process.poll() is None
