# A power cut as a job began left a hidden file among its outputs for ever

**Showed.** In one of the promise check's runs (`pc` seed 2200173): everything lost power a quarter of a second after the first command. The job then finished, and left a `.tessel-JOB-sign`.

**Cause.** The sign was put up before the keys were synced. The cut took the keys, so the job got another name, and nothing knew the old one.

**Fix.** The keeper of a job with checkpoints syncs the keys before it puts up a sign.

**Cost.** Those syncs no longer overlap the start of the nodes, unless they are simulated.

**Test.** `test_no_sign_is_put_up_before_the_keys_that_name_it_are_synced` in `tests/files/test_deliveries.py`.

**Found by** an independent check of the promises.
