# A statement over part of its region read its own arrays at a reduction's index

**Showed.** `[1..n] d = min[0..m](abs(sx - ex))` gave every station one distance, and `[1..n] y = count[j in Line](x[j] < x)` gave zeros, without a word. So they did under `region Near = [0..10]`. Under `[Stations]` and `[Line]` both are refused.

**Cause.** Only the names and bounds of the statement's own range said which arrays could be meant at its index.

**Fix.** An index also suits the dimensions of the arrays that its statement has used it for, such as the target (`fit_as_used` in `front/check/implicit_index.cpp`). One over a plain range suits an array that the reduction reads both with and without subscripts.

**Cost.** Such statements are newly refused, with the subscripts to write, as they are over the whole region.

**Test.** `tests/diagnostics/second_readings_under_a_part.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
