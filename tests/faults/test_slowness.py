"""Work that is slow but moves is not given up. A slower machine only makes these cases harder."""

import pytest

from faults.conftest import Program
from faults.jobs import Job
from support import wait_until

NAP = 'extern fn usleep(microseconds: i32) -> i32 from "libc.so.6"\n'


@pytest.fixture
def job_of(tessel, integers):
    return lambda text: Job(tessel, Program([tessel.write(text, "slow.tsl")], integers.saboteur, {}, ""))


def test_a_long_exchange_is_no_dead_network(job_of, namespaces):
    job = job_of("""region Line = [0..2400000]
var a, b: [Line] int
[i in Line] a = i
[i in Line] b = a[2399999 - i]
print sum[i in Line](b * (i % 7))""")
    for name in "m0", "m1":
        namespaces.narrow(name, 3)  # Each has 25 s of bytes to send.
    job.start(spares=0, processes=2, options=["--checkpoint", "off"], namespaces=namespaces, until="started")
    assert int(job.client.wait().stdout) == sum((2399999 - i) * (i % 7) for i in range(2400000))


def stop_after(job, iterations):
    wait_until(lambda: job.status()["iteration"] >= iterations, "some iterations")
    job.tessel("stop", "job")
    job.client.wait(75)
    assert job.status()["saved"] >= iterations


def test_a_stop_waits_for_a_slow_save(job_of, namespaces):
    job = job_of(NAP + """var a: [0..2000000] f64
[i in 0..2000000] a = sin(f64(i) * f64(i))
iterate k in 0..600 {
  a = sin(100 * a)
  assert usleep(1000000) == 0
}
output a""")
    for name in "m0", "m1":
        namespaces.narrow(name, 6)  # A save takes 10 s.
    stop_after(job.start(spares=0, processes=2, namespaces=namespaces, until="started"), 2)


def test_but_not_for_one_that_is_stuck_while_the_workers_go_on(job_of, namespaces):
    job = job_of(NAP + """var a: [0..400000] f64
[i in 0..400000] a = sin(f64(i) * f64(i))
iterate k in 0..600 {
  a = sin(100 * a)
  assert usleep(9000000) == 0
}
output a""")
    job.start(spares=0, processes=2, namespaces=namespaces, until="started")
    wait_until(lambda: job.status()["iteration"] >= 1, "an iteration")
    namespaces.drop_large_packets(job.followers()[0])
    job.tessel("stop", "job", prefix=namespaces.enter(namespaces.hub))
    job.client.wait(75)


def test_a_stop_waits_for_a_long_iteration(job_of):
    job = job_of(NAP + """var a: [0..100] int
iterate k in 0..600 {
  a += k
  assert usleep(9000000) == 0
}
output a""")
    stop_after(job.start(spares=0, processes=2, until="started"), 1)


def test_a_job_that_takes_long_to_send_gets_started(job_of, namespaces):
    job = job_of('print "%s"' % ("x" * 300_000))
    for name in "m0", "m1":
        namespaces.narrow(name, 0.6)  # Whichever coordinates needs about 15 s to pass the job on.
    job.start(spares=0, processes=2, options=["--checkpoint", "off"], namespaces=namespaces, until="started")


def test_a_machine_that_loses_incoming_packets_is_named(job_of, namespaces):
    job = job_of(NAP + """var a: [0..1000] int
iterate k in 0..100000 {
  a = (3 * a + k + sum(a)) % 1000003
  assert usleep(10000) == 0
}""")
    job.start(machines=5, processes=5, namespaces=namespaces)
    victim = job.followers()[0]
    namespaces.lose_incoming_packets(victim, percent=20)
    end = job.events("saved")[-1]["iteration"] + 400
    wait_until(lambda: job.events("straggler") or job.events("saved")[-1]["iteration"] >= end, "some saves")
    assert (victim, "network") in [(one["machine"], one["resource"]) for one in job.events("straggler")]
