# Fusion changed the bits of row sums

**Showed.** Row sums had other bits with `--no-fusion`, if their terms came from a function that reads a table.

**Cause.** Where lines are reduced depends on the bytes of the sweep's tables, and substitution gave it one more.

**Fix.** No value that has a table is substituted into a reduction along lines.

**Cost.** That value is stored first.

**Test.** `tests/compiler/test_same_results.py`.

**Found by** the independent review of 7604032.
