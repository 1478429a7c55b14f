# A sum over unrelated data saw one part

**Found by.** A check of a fix.

**Showed.** With two fields over `R` and a pair over `S`, `[i in R] y = sum[j in S](w(i, j) * d[j])` gave each field one part of the pair. So did a function that got `i`. No release had this.

**Cause.** An index's field was taken from any group whose shape agreed, and a pair agrees with any two fields.

**Fix.** The group must also lie over the index's regions, by the names of their dimensions (`has_field`). A tied function knows its caller's names.

**Cost.** Two pairs whose ranges have no names cannot be told apart, outside a generic function.

**Test.** `data_over_other_regions` in `tests/language/test_records.py`.
