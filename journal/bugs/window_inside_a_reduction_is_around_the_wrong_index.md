# A window inside a reduction was around the wrong index

**Showed.** In a filter bank, `x@d` was around the filter's index, not the time. A scan ran along it likewise.

**Cause.** Both took the next domain for the statement.

**Fix.** The one rule in `check/implicit_index.cpp` (the manual's "Arrays without subscripts"): a window or a scan passes by a reduction that it would follow by position alone, and any doubt is judged as for other reads.

**Cost.** A scan that uses the index of the reduction around it runs as a fold for each result, in quadratic time.

**Test.** `tests/language/reductions/arrays_without_subscripts.tsl`, and the generator `tests/oracle/names.py`.

**Found by** the independent review of 7604032.
