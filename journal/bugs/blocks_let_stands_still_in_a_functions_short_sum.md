# A block's `let` stood still in a function's short sum

**Showed.** `w = g / sum[j](g)` gave 1/n in a function, and was refused elsewhere.

**Cause.** A reduction that became a plain loop returned before the checks.

**Fix.** `require_one_reading` judges every reduction, however it runs.

**Cost.** It is refused, as `element-in-reduction` documents, and not read as an array.

**Test.** `tests/diagnostics/second_readings.tsl`.

**Found by** the independent review of 7604032.
