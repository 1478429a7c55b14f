# A closure's total with a factor saw one field

**Found by.** A check of a fix.

**Showed.** After `let p = 1` in a closure, `sum(x * p)` covered one field. No release had this.

**Cause.** Every name of the closure's own was taken to depend on the index.

**Fix.** A `let` does so only if its value does, and a parameter only if its argument does. A `var` is still taken to.

**Cost.** None.

**Test.** `tests/language/test_records.py`.

**Since then** [one rule](../names-and-fields-once.md#an-index-of-one-field) has replaced this fix.
