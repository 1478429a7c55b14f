from support import wait_until


def test_a_rerun_that_finds_too_few_nodes_waiting_asks_for_more(tessel):
    command = ["run", tessel.write("print 1"), "-n", 2, "--machines", 2, "--interface", "lo", "--checkpoint", "off", "--job", "job"]

    def join(name):
        return tessel.start("node", "--join", "job", "--name", name, "--scratch", name, "--simulated", "--interface", "lo", "--allow-memory-scratch")

    first = tessel.start(*command)
    wait_until(lambda: "waiting for 2 machines" in first.stderr, "the invitation")
    for each in join("a"), join("b"), first:
        each.wait()
    join("c")
    wait_until(lambda: list((tessel.directory / "job" / "addresses").glob("c.*")), "a node to wait")
    second = tessel.start(*command)
    wait_until(lambda: "waiting for 2 machines" in second.stderr, "another invitation")
    join("d")
    assert second.wait().stdout == "1\n"
