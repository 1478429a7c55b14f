# A command that waits for the network drops a stop

**Showed.** `tessel stop` was given while the job's command [waited for its network](start_before_the_network_keeps_loopback.md). The stop waited too, and when the link came up the job ran on.

**Cause.** The command has the keeper's lock, so the stop leaves an order. `Visit::prepare` then discards all orders, as meant for an earlier keeper.

**Fix.** A stop is a [fact](../ledger.md) that names the run for which the lock is held. The command looks for one while it waits.

**Test.** `test_a_command_that_waits_for_the_network_can_be_stopped` in `tests/launch/test_reruns.py`.

**Found by** a tester of the fixes of reruns.
