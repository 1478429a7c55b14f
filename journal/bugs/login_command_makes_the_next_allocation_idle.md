# A command on the login node made the next allocation idle

**Found by.** A search of 16550526.

**Showed.** After a Slurm job was killed, its next allocation started no node.

**Cause.** The attached command had taken over as keeper, and it can start none.

**Fix.** It ends with 75 if the keeper and the nodes have all gone.

**Cost.** None.

**Test.** `tests/launch/test_login_commands.py`.
