# In a resident job a later default saw a converted default without its border and `sparse`

**Showed.** With `fn f(a: [R] f64 = hits, k: f64 = sum(a * inf))`, where `hits` is `sparse` and holds `i32`, `job.f()` gave NaN and a call in the program 0. A read of its border was an error.

**Cause.** [The converted copy](resident_default_is_spelt_twice.md) had only the parameter's own type.

**Fix.** It has the default's border unless the parameter names one, and is `sparse` if the default is.

**Cost.** None.

**Test.** `tests/python/test_exact_results.py`: `test_a_converted_default_keeps_its_border_and_the_word_sparse_for_later_ones`.

**Found by** a tester of the fix of [resident_default_is_spelt_twice](resident_default_is_spelt_twice.md).
