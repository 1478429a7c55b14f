# A reduction of a call on a named record counted twice

**Found by.** A search.

**Showed.** With `fn penalty(x: Model, i: int) = x[i]^2`, `sum[i in region_of(m)](penalty(m, i))` summed every field over each field's region. So did 0.2.0.

**Cause.** In a tied function only generic records stood for the one field, so that `let p = m[k]` could still be followed by `p.vp`.

**Fix.** Named records over the field's regions do too, if the call then gives one part in place of a tuple, and its caller does not take it apart.

**Cost.** Such a call is checked up to three times.

**Test.** `named_record` and `named_record_taken_apart` in `tests/language/test_second_records.py`.
