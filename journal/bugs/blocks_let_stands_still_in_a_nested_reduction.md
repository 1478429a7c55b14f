# A block's `let` stood still in a nested reduction

**Showed.** `sum[j](max([e, 0.0]))` added the statement's own `e` n times.

**Cause.** Only the innermost reduction was told of the read.

**Fix.** Every reduction between the read and the block is told.

**Cost.** Also refused: a `let` under `mean[j in 0..2]` that hides the block's `j` without using it. Under an index with a name of its own it stays fixed, as documented.

**Test.** `tests/diagnostics/second_readings.tsl`, and the generator `tests/oracle/names.py`.

**Found by** the independent review of 7604032.
