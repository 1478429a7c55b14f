# Outputs were sent to the submitter's old address

**Showed.** The submitter lost power and came back with another address, and the same command attached. The machines did not share the output directory. Each write then failed after 30 s, and the job
recovered and failed again until it paused. Nothing was lost: after `tessel stop`, or `--pause-limit`, the same command finished it.

**Cause.** The submitter's addresses were part of the job as the machines first got it. A client that attached did not replace them.

**Fix.** `Attach` carries the addresses, heartbeats pass them on, and a node posts them on its board. Rank 0 looks there before each try, so no worker need restart.

**Cost.** Up to four addresses in each heartbeat. A write that is already calling a host which drops packets may still fail once.

**Test.** `test_outputs_follow_a_submitter_that_comes_back_with_another_address` in `tests/files/test_deliveries.py`.

**Found by** an independent check of the promises.
