"""Cores, parts and memory, as a real Slurm gives them."""

import json

import pytest
from daemons import Slurm

from support import TESSEL

HARDWARE = ["CPUs=3 RealMemory=9000", "CPUs=1 RealMemory=9000", "Sockets=1 CoresPerSocket=2 ThreadsPerCore=2 RealMemory=9000"]
ENDLESS = "var x: [0..100] f64\niterate while true { x += 1 }"
COUNTING = "var u: [0..100] int\niterate k in 0..60 { u = u + k }\nprint sum(u)"


@pytest.fixture
def allocate(tessel):
    slurm = Slurm(tessel, nodes=3, hardware=HARDWARE)

    def start(request, text):
        tessel.write(f"#!/bin/sh\n{TESSEL} run {tessel.write(text)} --job job --events events --simulated --interface lo > out 2>&1\n", "batch")
        return slurm.tessel.start_other("salloc", *request.split(), "sh", "batch")

    return start


@pytest.mark.parametrize("asked, workers", [
    ("-N 3 --exclusive", {"n0": 3, "n1": 1, "n2": 2}),
    ("-w n1,n2 -n 3 --threads-per-core=1", {"n1": 1, "n2": 2}),
    ("-w n0 -n 2 : -w n1,n2 -N 2 --exclusive", {"n0": 2, "n1": 1, "n2": 2})], ids=["uneven", "one thread", "heterogeneous"])
def test_each_node_gets_a_process_for_each_of_its_cores(tessel, allocate, asked, workers):
    run = allocate(asked, ENDLESS)
    run.wait_for_event(tessel.directory / "events", "saved", lambda event: event["iteration"] > 0)
    machines = tessel.status("job")["machines"]
    assert {machine["name"]: len(machine["workers"]) for machine in machines} == workers, json.dumps(machines)
    tessel.start_other("kill", "-KILL", next(machine["pid"] for machine in machines if machine["name"] == "n2")).wait()
    assert run.wait_for_event(tessel.directory / "events", "resumed")["processes"] == sum(workers.values())
    tessel("stop", "job")
    run.wait(75)


@pytest.mark.parametrize("asked, fits", [
    ("-w n0 --mem=50", False), ("-w n0 -n 3 --mem-per-cpu=100", True), ("-w n0,n1 --mem-per-cpu=50", False),
    ("-w n0 --mem=2000 : -w n1 --mem=50", False), ("-w n1 --mem-per-cpu=100 : -w n0 -n 3 --mem-per-cpu=100", True)])
def test_its_limit_on_memory_is_obeyed(tessel, allocate, asked, fits):
    allocate(asked, "var x: [0..25000000] f64\n[i in 0..25000000] x = i\niterate k in 0..2 { x += sum(x) }\nprint max(x) > 0").wait(None)
    out = (tessel.directory / "out").read_text()
    assert "true\n" in out if fits else "error[memory]" in out, out


def test_an_allocation_of_one_machine_computes_there(tessel, allocate):
    allocate("-w n0 -n 2", COUNTING).wait()
    assert "177000" in (tessel.directory / "out").read_text()
    assert "launch task" in (tessel.directory / "slurm" / "n0.log").read_text()


@pytest.mark.parametrize("setting", ["SLURM_EXACT=1", "SRUN_CPUS_PER_TASK=3"])
def test_the_users_settings_for_srun_do_not_stop_the_nodes(tessel, allocate, setting):
    tessel.environment.update([setting.split("=")])
    allocate("-w n0,n1 --exclusive", COUNTING).wait()
    assert "177000" in (tessel.directory / "out").read_text()


@pytest.mark.parametrize("inherited, asked", [
    ("SLURM_MEM_PER_NODE", "-w n0 --mem-per-cpu=1500"), ("SLURM_MEM_PER_NODE", "-w n0,n1 --mem-per-cpu=1500"),
    ("SLURM_MEM_PER_CPU", "-w n0,n1 --mem=1500"), ("SLURM_MEM_PER_NODE", "-w n0,n1")])
def test_the_memory_of_the_job_that_submitted_it_does_not_count(tessel, allocate, inherited, asked):
    tessel.environment[inherited] = "50"
    allocate(asked, "var u: [0..30000000] f64\niterate k in 0..3 { u = u + k }\nprint sum(u)").wait()
    assert "90000000" in (tessel.directory / "out").read_text()
