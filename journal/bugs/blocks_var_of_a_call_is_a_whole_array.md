# A block's name for a call was a whole array

**Showed.** In `[Rows, Columns] { var c = smooth(w); c += a }` all indices of a row shared one `c`.

**Cause.** A declaration took over a call's array even under a prefix.

**Fix.** It does so only outside a prefix.

**Cost.** One more pass for such a name. A program that reduced or subscripted it as a whole array must declare it before the block.

**Test.** `tests/language/prefixes/names_for_calls.tsl`.

**Found by** the independent review of 7604032.
