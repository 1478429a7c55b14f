# A call of a formula gave every field the first's value

**Found by.** A search.

**Showed.** `[i in region_of(m)] y = f(2 * m, i)` was computed for the first field alone, if `f` reads only `x[0]`. Release 0.2.0 was right.

**Cause.** A call that emits statements is made once for all fields, unless its result uses the index. Written out, this one no longer did.

**Fix.** A call that names an index of one field is never shared, whatever is left of it.

**Cost.** None.

**Test.** `formula_as_an_argument` in `tests/language/test_second_records.py`.
