# After a very early power cut, a command that precedes its network keeps 127.0.0.1

**Showed.** The submitter lost power before any node had called. The same command, given before the link was up, took the loopback address, and no machine could reach it. Nothing is lost, and giving the command anew cures it.

**Cause.** [The wait for the network](power_cut_defeats_the_wait_for_the_network.md) needs one address that is not empty. The command's own is not synced, and there was no other yet.

**Fix.** A keeper's [fact](../ledger.md) `begun` says whether it was on a network, and is synced before any node is invited. The command goes by that.

**Test.** `tests/launch/test_reruns.py`: `test_also_if_a_power_cut_has_emptied_every_address`.

**Found by** a tester of that fix.
