# A raised limit gave other bits with a large history

**Found by.** A search of 16550526.

**Showed.** A job whose limit was raised from 100 to 200 printed other last digits than one that began with 200.

**Cause.** Whether an array starts sparse was judged from a loop's trips, at the tunable's first value. Storage decides how sums are grouped.

**Fix.** It is judged at the tunable's default, whatever `--set` says. Taking the trips as unknown was not built, since a vast history could then never start sparse.

**Cost.** An array that the default would fill starts dense, although `--set` gives it few stores.

**Test.** `test_a_historys_storage_does_not_depend_on_the_first_limit` in `tests/launch/test_copies_and_stores.py`.
