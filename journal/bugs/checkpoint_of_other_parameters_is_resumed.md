# After `rm DIR/*` another job resumed the old checkpoint

**Showed.** `rate=2` gave the answer of `rate=1`, with status 0.

**Cause.** `keys/` survived, and only `job.json` said what the job was.

**Fix.** Keys that a job has used are replaced whenever `job.json` is absent. Each checkpoint holds a hash of the fixed terms, and another is refused.

**Cost.** Eight bytes in a checkpoint; the format changed.

**Test.** In `tests/launch`, test_terms.py: the first two.

**Found by** the independent review of 7604032.
