# A transposed array was not refused

**Showed.** An array over `[Y, X]` was read untransposed under `shrink(Grid, 1)`, through a generic function and in a scan.

**Cause.** Names were lost on those ways.

**Fix.** Each dimension carries its name through parts of regions, generics and results; a scan finds its direction as an array finds its indices.

**Cost.** Those programs are refused. A scan over `[Y, X]` in a statement over `[X, Y]` must name its indices.

**Test.** `tests/diagnostics/second_readings.tsl`.

**Found by** the independent review of 7604032.
