# A stop that was given to a node was still undone if the keeper died

**Showed.** SIGUSR1 to a node stopped the machines, and the keeper was killed before it had heard. The attached command started another, and the job ran to its end.

**Cause.** [Only `tessel stop`](dead_keeper_undoes_a_stop.md) left word for that command.

**Fix.** Before it starts another keeper, the command also looks for a new `dismissal` that tells of a stop and is not past. Machines that do not share the directory can leave none, so [they keep the stop on their own disks](dead_keeper_undoes_an_unshared_nodes_stop.md).

**Cost.** None.

**Test.** `test_so_does_one_that_was_given_to_a_node` in `tests/launch/test_silence.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
