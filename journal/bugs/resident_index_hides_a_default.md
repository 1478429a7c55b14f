# In a resident job an index hid the array that was a parameter's default

**Showed.** With `fn f(a: [R] f64 = ring, k: f64 = sum[ring in R](a))`, where `ring` has a border, `job.f()` summed the indices. With `a[ring]`, or with an index `a`, the call was refused.

**Cause.** The driver writes `ring` for `a` in the later defaults, and did not know which names are indices there.

**Fix.** An index that is named like such a parameter, or like its default, gets a name of its own.

**Cost.** None.

**Test.** `tests/python/test_exact_results.py`: `test_an_index_may_be_named_like_an_array_and_its_default`.

**Found by** a tester of the fix of [resident_array_default_is_a_copy](resident_array_default_is_a_copy.md).
