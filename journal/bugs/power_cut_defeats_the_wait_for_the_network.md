# After a power cut, a command still did not wait for its network in half of the tries

**Showed.** With [the earlier fix](start_before_the_network_keeps_loopback.md), a rebooted submitter took 127.0.0.1 in two runs of three, and the outputs never arrived.

**Cause.** It judged by one of the job's addresses, drawn at random. A power cut leaves most of those files empty.

**Fix.** `JobDirectory::addresses` does not count an empty one towards its limit. That was not enough for thousands, so the command reads them all, and so does a node that finds none.

**Cost.** A few more small reads after a power cut.

**Test.** `tests/launch/test_reruns.py`: `test_after_a_reboot_the_commands_may_come_before_the_network`.

**Found by** an independent check of the promises.
