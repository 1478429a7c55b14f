# `tessel stop` could not stop a job of 0.2.0

**Found by.** A search of 16550526.

**Showed.** After an upgrade, a job that 0.2.0 was running on one machine ran on, and the command gave up after a minute.

**Cause.** We had given every fact's name a checksum, and 0.2.0 does not know such names. It kept no build for that job, so nothing was handed over.

**Fix.** The request to stop has no checksum. It is no part of a history.

**Cost.** None.

**Test.** `test_a_stop_is_asked_for_by_the_name_that_format_1_knows` in `tests/launch/test_copies_and_stores.py`.
