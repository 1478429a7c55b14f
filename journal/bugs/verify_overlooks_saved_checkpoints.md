# `tessel verify` said "no checkpoints" of folders that held some

**Showed.** Asked by root about a user's scratch, or about the folder above several machines' scratch, or an archive.

**Cause.** It reads only this user's `job-*` folders directly below, and did not say so.

**Fix.** Root acts as the folder's owner, as for `status`. If nothing is found, it says where it has not looked.

**Cost.** None.

**Test.** `test_verify_says_where_it_has_not_looked` in `tests/launch/test_reruns.py`.

**Found by** a tester of the operator's tools.
