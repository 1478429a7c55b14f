# A command or node that was restarted before its network was up kept 127.0.0.1

**Showed.** After a reboot the same command was given a few seconds before the link came up. The job could never send its outputs; a node started so was never used.

**Cause.** Without `--interface`, a machine with no network takes loopback, and a process keeps its address for life.

**Fix.** If the job's directory has addresses on a network, `await_network` waits for one: a node for its `--patience`, a command for 45 s. Then it ends with 75 and says why.

**Cost.** To resume such a job wholly on a machine without a network takes `--interface lo`. A first run, or a finished job's, has no addresses to go by.

**Test.** `test_after_a_reboot_the_commands_may_come_before_the_network` in `tests/launch/test_reruns.py`.

**Found by** a tester of the cluster's core.
