# A declaration cropped a larger array

**Showed.** `var x: [Short] f64 = longer` kept a part of `longer`. So did a result or a default that was a formula, as in `-> [Short] f64 = 2 * x`.

**Cause.** The declared region was treated like a prefix, under which arrays may be over other regions.

**Fix.** `require_over` is the one check for declarations, arguments and results, and a formula that is checked over a known region obeys the rule of
an assignment without a prefix.

**Cost.** Programs that cropped so now stop, and must write the prefix: `[Short] x = longer`.

**Test.** `tests/language/errors/first_value_over_another_region.tsl`, `tests/language/errors/first_formula_over_another_region.tsl`,
`tests/language/errors/result_over_another_region.tsl`.

**Found by** the independent review of 7604032.
