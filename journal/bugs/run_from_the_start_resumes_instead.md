# "It runs from the start" resumed near the end

**Showed.** Status 0, and the lost output was still missing.

**Cause.** The command counted on no checkpoint being left, but the archive and a node's own scratch had one.

**Fix.** `keys/restarts` counts such runs, and is part of the job's name, so no store or archive is its own. Connections carry the count, and a node with an older copy of the keys learns it and starts anew. New keys were tried first; they broke those copies.

**Cost.** The earlier checkpoints stay in a `--scratch` or archive until they are removed. A node's copy of `keys/` must be writable for this.

**Test.** In `tests/launch`, test_terms.py: `test_a_finished_job_that_lacks_an_early_output_runs_from_the_start`, `test_copies_of_the_keys_serve_a_job_that_runs_from_the_start_again`.

**Found by** the independent review of 7604032.
