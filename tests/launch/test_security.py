"""Strangers and other jobs cannot change an answer."""

import random
import resource
import socket
import ssl
import stat
import struct
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from faults.jobs import library
from support import events_in, files_in, wait_until

THREE = ["-n", 6, "--simulate-machines", 3]


def listeners(pids):
    """The TCP addresses on which these processes listen, from the kernel's tables."""
    sockets = set()
    for pid in pids:
        with suppress(OSError):
            for link in Path(f"/proc/{pid}/fd").iterdir():
                with suppress(OSError):
                    sockets.add(str(link.readlink()))
    found = []
    for table in Path("/proc/net").glob("tcp*"):
        for fields in map(str.split, table.read_text().splitlines()[1:]):
            if fields[3] == "0A" and f"socket:[{fields[9]}]" in sockets:
                host, port = fields[1].split(":")
                host = socket.inet_ntoa(struct.pack("=I", int(host, 16))) if len(host) == 8 else host
                found.append((host, int(port, 16)))
    return found


GATE = """int access(const char*, int), usleep(unsigned);
int doze(int microseconds) {
  static int steps;
  if (++steps == 60) while (access("HERE/listed", 0)) usleep(1000);
  return usleep(microseconds);
}"""


def start_and_list_ports(tessel, persistent, *options):
    """The job waits for that soon after its first save, so it cannot end first."""
    text = (tessel.directory / "persistent.tsl").read_text()
    tessel.write(text.replace("usleep", "doze").replace("libc.so.6", library(tessel, "gate.so", GATE)), "persistent.tsl")
    run = persistent.start(*THREE, *options)
    addresses = listeners(tessel.processes())
    assert len(addresses) > 6
    (tessel.directory / "listed").touch()
    return run, addresses


def send(address, data, context=None):
    """Returns the reply, if there is one."""
    with suppress(OSError), socket.create_connection(address, timeout=0.2) as plain:
        with context.wrap_socket(plain) if context else plain as connection:
            connection.sendall(data)
            return connection.recv(100) if context else None


def trusting_anyone(keys=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if keys:
        context.load_cert_chain(keys / "job.pem", keys / "job.key")
    return context


def test_a_run_on_one_machine_opens_no_port(tessel, persistent):
    tessel.start(*persistent.command("-n", 3)).wait_for_event(persistent.events, "started")
    wait_until(lambda: tessel.status("job")["iteration"] > 0)
    assert not listeners(tessel.processes())


def test_simulated_machines_listen_only_on_loopback_and_in_the_port_range(tessel, persistent):
    run, found = start_and_list_ports(tessel, persistent, "--ports", "9100-9899")
    assert all(host == "127.0.0.1" and 9100 <= port <= 9899 for host, port in found), found
    persistent.check(run.wait())


def test_only_the_user_can_read_the_keys(tessel, persistent, tmp_path):
    tessel(*persistent.command(*THREE, pause=0))
    keys = [tmp_path / "job" / "keys", *tmp_path.rglob("*.key")]
    assert [path.name for path in keys] == ["keys", "job.key"]
    assert all(stat.S_IMODE(path.stat().st_mode) & 0o077 == 0 for path in keys)


@pytest.mark.parametrize("seed", [1, 2])
def test_garbage_and_wrong_keys_at_every_port_change_nothing(tessel, persistent, tmp_path, seed):
    tessel("run", "persistent.tsl", "--set", "steps=1", "--simulate-machines", 2, "--job", "other", "--output", "other")
    strangers = [trusting_anyone(), trusting_anyone(tmp_path / "other" / "keys")]
    request = b"GET /version HTTP/1.1\r\nHost: tessel\r\n\r\n"
    noise = random.Random(seed)

    run, addresses = start_and_list_ports(tessel, persistent)
    for address in addresses:
        for data in noise.randbytes(3), noise.randbytes(100_000), b"\xff" * 64, bytes(64), request:
            send(address, data)
        for context in strangers:
            assert not (send(address, request, context) or b"").startswith(b"HTTP/1.1 200")
    persistent.check(run.wait())


def ucx_put(address, data):
    """UCX's TCP transport on the wire: its magic number, then a request to copy `data` to `address`."""
    magic, put_request = 0xCAFEBABE12345678, 33
    header = struct.pack("<QQI", address, len(data), 0)
    return struct.pack("<QBI", magic, put_request, len(header)) + header + data


def test_ucxs_own_frames_at_every_port_change_nothing(tessel, persistent):
    run, addresses = start_and_list_ports(tessel, persistent)
    for address in addresses:
        with suppress(OSError), socket.create_connection(address, timeout=0.2) as stranger:
            stranger.sendall(ucx_put(8, b"nowhere!"))  # A worker that obeyed would crash.
            stranger.recv(100)
    persistent.check(run.wait())
    assert not events_in(persistent.events, "failed")


def test_strangers_who_stall_at_every_port_change_nothing(tessel, persistent):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    run, addresses = start_and_list_ports(tessel, persistent)
    with ExitStack() as strangers:
        for address in addresses * min(200, most // 2 // len(addresses)):
            with suppress(OSError):
                strangers.enter_context(socket.create_connection(address, timeout=0.2)).send(b"\x16")
        persistent.check(run.wait())
    assert not events_in(persistent.events, "failed")


def test_a_node_with_another_jobs_keys_is_not_let_in(tessel, persistent, tmp_path):
    tessel("run", "persistent.tsl", "--set", "steps=1", "--simulate-machines", 2, "--job", "other", "--output", "other")
    run = persistent.start(*THREE)
    for address in (tmp_path / "job" / "addresses").iterdir():
        (tmp_path / "other" / "addresses" / address.name).write_bytes(address.read_bytes())
    tessel.start("node", "--join", "other", "--scratch", "s", "--name", "stranger", "--simulated", "--interface", "lo")
    while run.process.poll() is None:
        assert "stranger" not in [machine["name"] for machine in tessel.status("job")["machines"]]
    persistent.check(run.wait())


def test_two_jobs_share_machines_scratch_and_ports(tessel, persistent, tmp_path):
    shared = [*THREE, "--scratch", "scratch", "--ports", "8100-8899"]
    other = ["run", "persistent.tsl", "--set", "seed=5", "--set", "pause=10000", "--tiles", 6]
    neighbour = tessel.start(*other, *shared, "--job", "other", "--output", "beside")
    persistent.check(tessel(*persistent.command(*shared)))
    assert neighbour.wait().stdout == tessel(*other, "--set", "pause=0", "--output", "alone").stdout
    assert files_in(tmp_path / "beside") == files_in(tmp_path / "alone")
    assert not events_in(persistent.events, "failed")


def test_strangers_cannot_use_up_a_nodes_descriptors(tessel, persistent):
    run = tessel.start(*persistent.command("-n", 2, "--simulate-machines", 2, "--pause-limit", 20),
                       prefix=["prlimit", "--nofile=256"])
    persistent.wait_for_checkpoint(run)
    nodes = [machine["pid"] for machine in tessel.status("job")["machines"]]
    with ExitStack() as strangers:
        for address in listeners(nodes) * 150:
            with suppress(OSError):
                strangers.enter_context(socket.create_connection(address, timeout=0.2)).send(b"\x16")
        persistent.check(run.wait())
    assert not events_in(persistent.events, "failed")


@pytest.mark.parametrize("words, environment", [
    (["--version"], {}),
    (["run", "program.tsl", "-n", 2, "--simulate-machines", 2], {"TESSEL_RDMA": "posix", "UCX_POSIX_ERROR_HANDLING": "y"})])
def test_no_settings_of_ucx_are_taken_from_the_working_directory(tessel, words, environment):
    tessel.write("var a: [0..100] int = 1\nprint sum(a)")
    thesis = tessel.write("five years of work", "thesis")
    tessel.write(f"UCX_LOG_FILE={thesis}\n", "ucx.conf")
    tessel(*words, env=environment)
    assert thesis.read_text() == "five years of work"
