# Keys took a reduction's index if its region was as large as the statement's

**Showed.** `[Stations] y = max[f in Bands](w[f] * mean[Rays per station](e))` still gave every station one value if there were exactly as many bands as stations.

**Cause.** `refuse_second_keys` compared bounds, and not names.

**Fix.** It compares both.

**Cost.** Such programs are refused at every size.

**Test.** `tests/diagnostics/keys_of_a_region_as_large.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
