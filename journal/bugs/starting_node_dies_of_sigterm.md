# A starting node died of SIGTERM

**Found by.** A search of 074b70fd.

**Showed.** A node that was signalled while it made or awaited its store died of the signal, with no status. So it did of SIGUSR1.

**Cause.** It listened for signals only once its loop ran.

**Fix.** From its first instruction, those signals and SIGINT make it leave with 75.

**Cost.** None.

**Test.** `tests/launch/test_starting_node.py`.
