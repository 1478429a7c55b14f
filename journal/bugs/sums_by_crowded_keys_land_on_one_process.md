# Sums by crowded keys landed on one process

**Found by.** A search for other cases of crowded columns.

**Showed.** In `y[p[i]] += x`, with most keys on one of 32 tiles, its process received 32 times the mean.

**Cause.** A reduction by key has no plan, and so [no deputies](../crowded-owners.md). Within a machine its route has one stage, in which nothing is combined.

**Fix.** From 16 processes on, a large reduction asks at its 1st, 2nd, 4th... use whether one owner is crowded. If so it takes the narrow routes that large states take. The owner then hears from 7 processes of 32. Always taking them was not built, since it moves keys that nobody shares three times.

**Cost.** Three small collectives at those uses, which are not counted as rounds.

**Test.** `test_sums_by_keys_that_crowd` in `tests/at_scale/test_crowded_columns.py`.
