# A stop through a node that shares no directory was undone if the keeper died

**Showed.** SIGUSR1 to a node stopped the machines, and the keeper was killed before it had heard. The attached command started another, which started the machines again.

**Cause.** Such machines [can leave no `dismissal`](dead_keeper_undoes_a_nodes_stop.md), so the command found what it would after they had all died, and then it must go on.

**Fix.** A node that leaves after a stop which no client has recorded keeps an `UnheardStop` in its store: the outcome, and the name of the job's last client. Its machine's next node shows that when it asks for a coordinator.
A keeper that has replaced that client, without the user's asking, then stops the job before any epoch begins, unless the job has gone on since. A command of the user's resumes it as before, and so do nodes that the user starts by hand.

**Cost.** One small synced file on each machine, only after such a stop. A field in `FindCoordinator`, and one in `state.json`. The nodes start once more, and leave at once.

**Test.** `test_so_does_one_that_was_given_to_a_node[False]` in `tests/launch/test_silence.py`, and the test after it; the simulator's `succeeded` schedules, with three bugs planted. The rule only asks for a stop, which is allowed at any time, so the Spin model is unchanged.

**Found by** an attack on the fix for shared directories.
