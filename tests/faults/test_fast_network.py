"""Machines with two networks: `wire` is the default, and `fast` may be open to all or not."""

import json
import subprocess

import pytest

from faults.namespaces import SYSTEM_PATH
from support import events_in, wait_until

PROGRAM = "var u: [0..600, 0..1000] int border wrap\niterate k in 0..1000000 { u = u@(1, 0) + 1; assert sum(u) == 600000 * (k + 1) }"


class Site:
    def __init__(self, tessel, spaces, names):
        self.tessel, self.spaces, self.events = tessel, spaces, tessel.directory / "events"
        self.shell(spaces.hub, "ip link add fast type bridge; ip addr add 10.202.0.1/24 dev fast; ip link set fast up")
        for number, name in enumerate(names, 2):
            holder = spaces.machine(name)
            self.shell(spaces.hub, f"ip link add fast-{name} type veth peer name fast netns {holder}; ip link set fast-{name} master fast up")
            self.shell(holder, f"ip addr add 10.202.0.{number}/24 dev fast; ip link set fast up; ip route add default dev wire")
        self.shell(spaces.hub, "ip route add default dev hub")
        slow, fast = tessel.write("1000", "slow"), tessel.write("100000", "fast")
        for holder, default in [(spaces.hub, "hub"), *((holder, "wire") for holder in spaces.machines.values())]:
            self.shell(holder, f"mount --bind {slow} /sys/class/net/{default}/speed; mount --bind {fast} /sys/class/net/fast/speed")

    def shell(self, holder, script):
        return subprocess.check_output([*self.spaces.enter(holder), "sh", "-ec", script], env=SYSTEM_PATH, text=True)

    def start(self, *options, spares=0):
        self.submit(*options, spares=spares)
        self.run.wait_for_event(self.events, "saved", lambda event: event["iteration"] > 100)
        wait_until(lambda: "running on" in self.run.stderr, "the command to show the start")  # It follows the events' file.

    def submit(self, *options, spares=0):
        hub = self.spaces.enter(self.spaces.hub)
        self.run = self.tessel.start("run", self.tessel.write(PROGRAM), "-n", 2, "--machines", 2, "--spares", spares, "--simulated", "--job", "job",
                                     "--events", self.events, *options, prefix=hub)
        wait_until((self.tessel.directory / "job" / "addresses" / "client").exists, "the client")
        self.nodes = {name: self.tessel.start("node", "--join", "job", "--scratch", name, "--name", name, "--simulated", *options,
                                              prefix=self.spaces.enter(holder)) for name, holder in self.spaces.machines.items()}

    def expect_the_default_route(self, timeout):
        saves = len(events_in(self.events, "saved"))
        notice = "use the default route, since data did not get through on fast"

        def goes_on():
            nonlocal saves
            if notice not in self.run.stderr:
                saves = len(events_in(self.events, "saved"))
            return len(events_in(self.events, "saved")) >= saves + 3

        wait_until(goes_on, "three saves on the default route", timeout)

    def sent(self, device):
        return sum(int(self.shell(holder, f"cat /sys/class/net/{device}/statistics/tx_bytes")) for holder in self.spaces.machines.values())

    def working(self):
        status = json.loads(self.tessel("status", "job", "--json", prefix=self.spaces.enter(self.spaces.hub)).stdout)
        return [machine["name"] for machine in status["machines"] if machine["workers"]]


def test_data_takes_the_fastest_network_also_after_a_loss(tessel, namespaces):
    site = Site(tessel, namespaces, "abc")
    site.start(spares=1)
    site.nodes[wait_until(site.working)[-1]].signal(9)
    resumed = site.run.wait_for_event(site.events, "resumed")
    site.run.wait_for_event(site.events, "saved", lambda event: event["iteration"] > resumed["iteration"] + 100)
    assert "workers and checkpoints use fast (100 Gb/s)" in site.run.stderr and "default route" not in site.run.stderr
    assert site.sent("fast") > 5 * site.sent("wire")


@pytest.mark.parametrize("obstacle", ["ip link set fast down", "nft add rule ip cuts in iifname fast drop"], ids=["absent", "firewalled"])
def test_a_network_that_one_machine_does_not_reach_is_named_and_not_used(tessel, namespaces, obstacle):
    site = Site(tessel, namespaces, "ab")
    site.shell(namespaces.machine("b"), obstacle)
    site.start()
    assert "use the default route, since b does not reach fast (100 Gb/s)" in site.run.stderr
    assert site.sent("fast") < 100_000 and not events_in(site.events, "failed")


def test_a_chosen_interface_is_kept(tessel, namespaces):
    site = Site(tessel, namespaces, "ab")
    site.start("--interface", namespaces.SUBNET)
    assert site.sent("fast") < 100_000 and "workers and checkpoints" not in site.run.stderr


@pytest.mark.parametrize("where", ["switch", "machine"])
def test_a_network_that_goes_down_is_given_up(tessel, namespaces, where):
    site = Site(tessel, namespaces, "ab")
    site.start()
    site.shell(namespaces.hub if where == "switch" else namespaces.machine("b"), "ip link set fast down")
    site.expect_the_default_route(timeout=45)


@pytest.mark.parametrize("lost", ["ip saddr != 10.202.0.1", "meta length gt 1200"], ids=["only the submitter is reached", "wrong MTU"])
def test_so_is_one_that_only_seemed_to_work(tessel, namespaces, lost):
    site = Site(tessel, namespaces, "ab")
    for holder in namespaces.machines.values():
        site.shell(holder, f"nft add rule ip cuts in iifname fast {lost} drop")
    site.submit()
    site.expect_the_default_route(timeout=60)
