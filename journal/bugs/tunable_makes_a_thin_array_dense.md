# A tunable made a thin array dense

**Found by.** A check of a fix.

**Showed.** Ten rows of a history took 7.2 GB, and a store behind a guard that was off had a job refused.

**Cause.** [Our second fix](small_set_limit_is_refused_for_its_defaults_memory.md) took tunables as unknown. A loop then has 1,000 trips, which we had not looked up, a region has no size, and both branches count.

**Fix.** An array starts sparse if it would at the defaults, or with every integer tunable at 1. Neither depends on `--set`.

**Cost.** More arrays start sparse. One that only a `--set` of a bool or a float would keep thin starts dense.

**Test.** `test_nor_does_a_tunable_make_a_thin_array_dense` in `tests/launch/test_copies_and_stores.py`.
