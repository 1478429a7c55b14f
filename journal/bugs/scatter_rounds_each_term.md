# A scatter rounded each term to the array's type

**Showed.** `h[key] += v`, with `h` of `f32` and `v` of `f64`, gave 0 for 1e8 + 1 and -1e8, and NaN for 1e60 and -1e60.

**Cause.** Terms were converted to the target's type before they were gathered.

**Fix.** They are gathered in the type in which they meet the target, and only the new element is narrowed.

**Cost.** Terms that are sent are as wide as they were computed.

**Test.** `tests/language/subscripts/scatter_rounds_only_its_total.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
