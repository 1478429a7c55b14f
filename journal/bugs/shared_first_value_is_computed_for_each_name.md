# A shared first value was computed for each name

**Showed.** `var a, b: int = next()` called twice, and in `var x, y: [R] f64 = 2 * x` the value of `y` saw the new `x`.

**Cause.** The parser made a declaration for each name.

**Fix.** It makes one. The type and the value are checked once, before any of the names is visible.

**Cost.** None.

**Test.** `tests/language/scalars/names_share_one_value.tsl`.

**Found by** the independent review of 7604032.
