# Two copies on one file server counted as saved

**Showed.** With scratch on NFS both copies lay on one server, and were announced as saved.

**Cause.** Nothing asked whether a file system is remote.

**Fix.** `checkpoint/medium` knows the network file systems, and a node that is not simulated refuses them.

**Cost.** Machines without disks must now use memory as scratch, with an archive on the server. The refusal says so.

**Test.** `test_scratch_on_a_file_server_is_refused` in `tests/faults/test_damage.py`.

**Found by** the independent review of 7604032.
