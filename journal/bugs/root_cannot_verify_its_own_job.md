# Root's `verify` found nothing of root's own job in another user's folder

**Showed.** Root ran a job with a `--scratch` that a user owns. `verify` said "no checkpoints of yours".

**Cause.** [Root always acted as the folder's owner](verify_overlooks_saved_checkpoints.md), who has no stores there.

**Fix.** It does so only if it has none there itself.

**Cost.** Where both have some, each sees only their own.

**Test.** `test_root_verifies_its_own_job_in_a_folder_of_anothers` in `tests/launch/test_reruns.py`.

**Found by** a tester of the fix of copied stripes.
