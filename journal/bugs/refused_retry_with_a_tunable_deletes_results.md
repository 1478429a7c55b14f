# A refused retry with a tunable deleted results

**Found by.** A check of a fix.

This was what remained of [a refused retry that deleted published results](refused_retry_deletes_published_results.md), which has the cause, the fix and the test. Release 0.2.0 keeps the files.
`test_so_they_do_after_a_change` is the case with `--set`. The simulator's referee had no rule against it, and has one now.
