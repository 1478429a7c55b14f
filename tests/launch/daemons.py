"""A real sshd and a real Slurm on loopback, run by whoever runs the tests."""

import getpass
import os
import random
import shutil
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from support import wait_until


def program(name):
    return shutil.which(name, path=os.environ["PATH"] + ":/usr/sbin") or pytest.skip(f"{name} is not installed")


def free_ports(count):
    """Ports that neither the kernel nor Tessel picks by itself."""
    ports = []
    for port in random.sample(range(4000, 8000), 1000):
        with suppress(OSError), socket.socket() as probe:
            probe.bind(("127.0.0.1", port))
            ports.append(port)
        if len(ports) == count:
            return ports


def answers(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def start_sshd(tessel):
    """Returns the daemon, and an ssh command that reaches it."""
    home, (port,) = tessel.directory / "ssh", free_ports(1)
    home.mkdir()
    for key in "host", "user":
        subprocess.run([program("ssh-keygen"), "-q", "-t", "ed25519", "-N", "", "-f", home / key], check=True)
    if os.geteuid() == 0:
        os.makedirs("/run/sshd", exist_ok=True)
    passed_on = " ".join(f"{name}={value}" for name, value in tessel.environment.items()
                         if name.endswith("SAN_OPTIONS") or name in ("UCX_MEM_EVENTS", "TESSEL_TEST_MARK"))
    (home / "config").write_text(
        f"ListenAddress 127.0.0.1:{port}\nHostKey {home}/host\nAuthorizedKeysFile {home}/user.pub\n"
        "PidFile none\nStrictModes no\nPasswordAuthentication no\nKbdInteractiveAuthentication no\n"
        f"SetEnv TESSEL_PIN=0 {passed_on}\n"
    )
    daemon = tessel.start_other(program("sshd"), "-D", "-e", "-f", home / "config")
    wait_until(lambda: answers(port), "sshd")
    options = "-F /dev/null -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o LogLevel=ERROR"
    return daemon, f"ssh {options} -i {home}/user -p {port}"


class Slurm:
    """One slurmctld and a slurmd for each node. Under root, jobs are submitted as nobody."""

    def __init__(self, tessel, nodes, kill_wait_s=2, hardware=None, more=()):
        """`hardware` describes each node, as in slurm.conf, and `more` has other lines of that."""
        self.more = more
        self.hardware = hardware or ["CPUs=2"] * nodes
        self.tessel, self.home = tessel, tessel.directory / "slurm"
        self.names = [f"n{index}" for index in range(nodes)]
        for folder in "state", *self.names:
            (self.home / folder).mkdir(parents=True)
        (self.home / "slurm.conf").write_text(self._configuration(kill_wait_s))
        tessel.environment["SLURM_CONF"] = str(self.home / "slurm.conf")
        self.controller = tessel.start_other(program("slurmctld"), "-D", "-c")
        self.daemons = {name: tessel.start_other(program("slurmd"), "-D", "-N", name) for name in self.names}
        wait_until(lambda: self("sinfo", "-hN", "-o", "%t").split() == ["idle"] * nodes, "Slurm's nodes")

    def _configuration(self, kill_wait_s):
        host, user, home = socket.gethostname().split(".")[0], getpass.getuser(), self.home
        controller, *ports = free_ports(1 + len(self.names))
        settings = f"""
            ClusterName=test SlurmctldHost={host}(127.0.0.1) SlurmctldPort={controller}
            SlurmUser={user} SlurmdUser={user} AuthType=auth/none CredType=cred/none AuthInfo=cred_expire=5
            CommunicationParameters=NoCtldInAddrAny,NoInAddrAny SlurmdParameters=config_overrides
            StateSaveLocation={home}/state SlurmdSpoolDir={home}/%n SlurmctldPidFile={home}/controller.pid
            SlurmdPidFile={home}/%n.pid SlurmctldLogFile={home}/controller.log SlurmdLogFile={home}/%n.log
            ProctrackType=proctrack/linuxproc TaskPlugin=task/none MpiDefault=none SelectType=select/cons_tres
            ReturnToService=2 KillWait={kill_wait_s} MessageTimeout=30 MailProg=/bin/true
            SchedulerParameters=batch_sched_delay=0,sched_interval=1,bf_interval=1
        """.split()
        settings += [
            f"NodeName={name} NodeHostname={host} NodeAddr=127.0.0.1 Port={port} {hardware}"
            for name, port, hardware in zip(self.names, ports, self.hardware)
        ]
        return "\n".join([*settings, *self.more, "PartitionName=all Nodes=ALL Default=YES State=UP", ""])

    def __call__(self, *words):
        return self.tessel.start_other(*words).wait(status=None).stdout

    def submit(self, *words):
        """Returns the job's number."""
        as_nobody = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"] if os.geteuid() == 0 else []
        return self.tessel.start_other(*as_nobody, "sbatch", "--parsable", *words).wait().stdout.strip()

    def lose(self, name, node_pid):
        """Kills all that runs on a node, and spares Slurm the half minute that it takes to notice."""
        step_daemon = int(Path(f"/proc/{node_pid}/stat").read_text().rpartition(")")[2].split()[1])
        for pid in self.daemons[name].pid, step_daemon, node_pid:
            os.kill(pid, 9)
        self("scontrol", "update", f"NodeName={name}", "State=DOWN", "Reason=test")
