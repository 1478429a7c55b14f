# A raised limit gave other bits with a large history

**Found by.** A search of 16550526.

**Showed.** A job whose limit was raised from 100 to 200 printed other last digits than one that began with 200.

**Cause.** Whether an array starts sparse was judged from a loop's trips, at the tunable's first value. Storage decides how sums are grouped.

**Fix.** It is judged [at the defaults, and with each count at 1](tunable_makes_a_thin_array_dense.md). Our first fix took its default, [which was wrong](small_set_limit_is_refused_for_its_defaults_memory.md).

**Cost.** A large history that such a loop fills may start sparse, as it does under `iterate while`. That was not timed.

**Test.** `test_a_historys_storage_does_not_depend_on_the_first_limit` in `tests/launch/test_copies_and_stores.py`.
