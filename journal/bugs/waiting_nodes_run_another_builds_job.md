# Nodes that were already waiting ran the job of another build

**Showed.** Nodes were started on the directory of an earlier job without checkpoints, and then another build's `tessel run` used it. Its kernels ran in their runtime, and their checkpoints passed for its own.

**Cause.** A node compares builds only when it starts, and the directory kept its keys for nodes that were waiting.

**Fix.** A command of another build always makes new keys, so those nodes leave, or never reach it.

**Cost.** They must be started again. Nodes that wait on keys which no job has used yet are still not compared, as those name no build.

**Test.** `test_nodes_that_wait_do_not_get_the_job_of_another_build` in `tests/launch/test_reruns.py`.

**Found by** a second tester of the operator's tools.
