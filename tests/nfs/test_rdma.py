"""UCX over real verbs: Soft-RoCE, in the guest. This shows that the bytes are right, and nothing about speed."""

import numpy as np
from guest import boot

PROGRAM = """
var u: [0..64, 0..2048] f64 border wrap
[(i, j) in region_of(u)] u = (i * 31 + j) % 17
iterate k in 0..20 { u = (u@(1, 0) + u@(-1, 0) + u@(0, 1) + u@(32, 1024)) / 4 + mean(u) / 100 }
output u
"""
OPTIONS = "program.tsl -n 2 --simulate-machines 2 -q"

SCRIPT = f"""
ip link add a0 type veth peer name b0; ip addr add 10.8.0.1/24 dev a0; ip link set a0 up; ip link set b0 up
rdma link add rxe0 type rxe netdev a0 && until grep -q ACTIVE /sys/class/infiniband/rxe0/ports/1/state; do sleep 0.1; done
# With its test of their destination, UCX drops the datagrams that Soft-RoCE sends to itself.
export UCX_IB_GID_INDEX=1 UCX_UD_VERBS_ETH_DGID_CHECK=n
TESSEL_RDMA=rc UCX_NET_DEVICES=rxe0:1 "$TESSEL" run {OPTIONS} --job /disk/job --output /disk/out
cp /disk/out/u.npy .; cat /sys/class/infiniband/rxe0/ports/1/hw_counters/sent_pkts > packets
"""


def test_the_bytes_are_those_of_tcp(tessel):
    tessel.write(PROGRAM)
    tessel("run", *OPTIONS.split(), "--output", "local", env={"TESSEL_CACHE": str(tessel.directory / "cache")})
    console = boot(tessel.directory, SCRIPT)
    assert (tessel.directory / "u.npy").exists(), console
    assert (tessel.directory / "u.npy").read_bytes() == (tessel.directory / "local/u.npy").read_bytes()
    assert np.load(tessel.directory / "u.npy").min() > 0
    assert int((tessel.directory / "packets").read_text()) > 1000, console
