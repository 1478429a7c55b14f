# A scan beyond its statement read past a small array

**Showed.** `[i in 0..3] y = scan sum[k in 0..3000](a[k] * v[i])` crashed.

**Cause.** The scan was computed with `i` over its own, larger region, so the known bounds of `i` were false.

**Fix.** Such a scan is a fold over the elements up to the statement's index.

**Cost.** None: its inputs differ for each result, so it never shared work.

**Test.** `tests/language/reductions/scan_beyond_its_statement.tsl`.

**Found by** the independent review of 7604032.
