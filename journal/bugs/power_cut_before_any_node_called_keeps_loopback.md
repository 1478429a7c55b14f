# Open: after a very early power cut, a command that precedes its network keeps 127.0.0.1

**Showed.** The submitter lost power before any node had called. The same command, given before the link was up, took the loopback address, and no machine could reach it. Nothing is lost, and giving the command anew cures it.

**Cause.** [The wait for the network](power_cut_defeats_the_wait_for_the_network.md) needs one address that is not empty. The command's own is not synced, and there was no other yet.

**No fix was tried.** It was found last. Syncing `addresses/client` should do, and the test would then have to cut the power rather than empty that file.

**Test.** `tests/launch/test_reruns.py`: `test_also_if_a_power_cut_has_emptied_every_address` is expected to fail.

**Found by** a tester of that fix.
