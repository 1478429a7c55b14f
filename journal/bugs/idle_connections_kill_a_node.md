# Idle connections ended a node

**Showed.** Under `ulimit -n 1024`, 600 connections to each checkpoint port ended the job.

**Cause.** Two ports kept 912 strangers at two descriptors each, and the dock let the error for a missing descriptor end its loop.

**Fix.** `net::most_strangers` gives each port a sixteenth of the limit. The dock evicts when descriptors run out, survives the error, and hears a caller as it
accepts him, so that a colleague never waits among strangers.

**Cost.** None.

**Test.** `test_strangers_cannot_use_up_a_nodes_descriptors` in `tests/launch/test_security.py`.

**Found by** the independent review of 7604032.
