"""Nodes that are stopped while no submitter listens."""

import signal

from support import wait_until


def test_they_name_no_save_that_nobody_has_recorded(held):
    run = held.submit_and_join()
    held.run_to(60)
    held.kill_submitter(run)
    held.run_to(160, saves=False)
    held.signal_nodes(signal.SIGTERM)
    for node in held.nodes.values():
        wait_until(lambda node=node: node.process.poll() is not None, "the node to leave")
        assert "the job was stopped" in node.stderr and "with iteration" not in node.stderr
