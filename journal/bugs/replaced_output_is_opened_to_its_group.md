# On NFS 4, a replaced output was opened to its group

**Showed.** A file that was shared with one colleague became readable by the whole group, and not by the colleague.

**Cause.** An NFS 4 client shows the list as `system.nfs4_acl`. The file seemed to have none, so its mode was copied, whose group bits were the list's mask.

**Fix.** That list is copied too, with an old owner or group named by number. If the server refuses it, only the owner may read the file.

**Cost.** Two more requests for each replaced file.

**Test.** `tests/nfs/test_names_on_nfs.py`.

**Found by** a search of 074b70fd.
