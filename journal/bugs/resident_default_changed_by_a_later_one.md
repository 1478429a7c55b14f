# In a resident job an array's default missed what a later default changed in it

**Showed.** With `fn f(a: [R] f64 = model, t: f64 = bump())`, where `bump` changes `model`, `job.f()` saw the old values in `a`, and a call in the program the new.

**Cause.** The driver copied such a default in its turn, and could not tell from the syntax which calls change an array.

**Fix.** The checker binds the call, and knows ([outside-calls](../outside-calls.md)).

**Test.** `tests/python/test_exact_results.py`: `test_a_default_that_is_not_converted_shows_what_a_later_one_changes`, `test_a_call_from_outside_gives_what_the_programs_own_does`.

**Found by** a tester of the fix of [resident_index_hides_a_default](resident_index_hides_a_default.md).
