# Outputs that a file server loses to a restore are not missed

**Showed.** A job was stopped, its output directory on a file server was put back to before an output, and it was resumed. It ended with 0 without that output.
The server was a local disk whose `statfs` said NFS.

**Cause.** Only the submitter's own disks have [receipts](outputs_restored_during_a_stop_are_trusted.md). On a server, an output that is missing is taken to have been moved by the user.

**Not tried.** Receipts there too. They would need a way to tell a copy that works on every kind of server, and would cost a write to the server at each save.

**Closed by** [writing once](../write-once.md). Status 0 now means that every output was published. Any that is gone at the end is named, on whatever disk.

**Test.** `test_a_published_file_is_the_users_and_is_named_if_it_is_gone` in `tests/files/test_deliveries.py`.

**Found by** a tester of the fix of outputs restored during a stop.
