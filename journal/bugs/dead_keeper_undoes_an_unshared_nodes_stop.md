# Open: a stop through a node that shares no directory is undone if the keeper dies

**Showed.** SIGUSR1 to a node stops the machines, and the keeper is killed before it has heard. The attached command starts another, which starts the machines again. No save is lost, and the answer is the same.

**Cause.** Such machines [can leave no `dismissal`](dead_keeper_undoes_a_nodes_stop.md), so the command finds what it would after they had all died, and then it must go on.

**Fix.** Not tried, for lack of time. The machines' disks would have to record the stop, and a keeper would have to tell them whether a user has started it. That changes the protocol.

**Cost.** A job runs on that was meant to stop. `tessel stop` and signals to `tessel run` are not affected.

**Test.** `test_so_does_one_that_was_given_to_a_node[False]` in `tests/launch/test_silence.py`, expected to fail.
