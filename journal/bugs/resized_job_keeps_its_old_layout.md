# A resized job ran on its old layout if its machines were silent at first

**Showed.** `-n 4 --allow-resize` finished on 2 processes.

**Cause.** Terms were compared only if a node answered within 3 s.

**Fix.** A coordinator's claim carries the hash of its terms. A client does not attach to another; it puts `job.json` back, and refuses as for a job that answers.

**Cost.** Eight bytes in each claim; the protocol changed.

**Test.** In `tests/launch`, test_terms.py: `test_so_does_one_whose_machines_were_silent`.

**Found by** the independent review of 7604032.
