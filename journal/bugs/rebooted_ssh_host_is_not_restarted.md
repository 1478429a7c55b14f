# The same command did not restart an ssh host that had rebooted

**Showed.** The job stayed paused.

**Cause.** The idle `ssh` outlived the host, and counted as a node. Nothing was restarted without a paused coordinator either.

**Fix.** The keeper replaces the `ssh` of each host that the paused job does not list, and of all if nothing answers. It keeps trying until it can tell. `ssh` is given a keep-alive.

**Cost.** A host that was only cut off gets a second node, which leaves after 10 s.

**Test.** In `tests/launch`, test_ssh.py: `test_the_same_command_restarts_a_host_whose_connection_outlived_it`.

**Found by** the independent review of 7604032.
