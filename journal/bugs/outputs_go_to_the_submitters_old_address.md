# Outputs are sent to the submitter's old address

**Showed.** The submitter lost power and came back with another address, and the same command attached. The machines did not share the output directory. Each write then failed after 30 s, and the job
recovered and failed again until it paused. Nothing was lost: after `tessel stop`, or `--pause-limit`, the same command finished it.

**Cause.** The submitter's addresses are part of the job as the machines first got it (`job::Job::submitter`). A client that attaches does not replace them.

**Fix.** **Open**, for want of time; none was tried. `Attach` would have to carry the addresses, and each new epoch hand them to its workers.

**Cost.** None yet.

**Test.** `test_outputs_follow_a_submitter_that_comes_back_with_another_address` in `tests/files/test_deliveries.py` is expected to fail.
