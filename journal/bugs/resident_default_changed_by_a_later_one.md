# Open: in a resident job an array's default misses what a later default changes in it

**Shows.** With `fn f(a: [R] f64 = model, t: f64 = bump())`, where `bump` changes `model`, `job.f()` sees the old values in `a`, and a call in the program the new.
It takes a default with no border that is not `sparse` or `inout`, or a parameter that names the very border that its default has.

**Cause.** The driver copies such a default in its turn, so that one call serves whether or not the argument is given. The program's own call gives the array a second name.

**Not done.** Passing these defaults themselves would put more functions under [the limit on mixing defaults](resident_call_gives_some_of_many_defaults.md), and the driver cannot tell from the syntax which calls change an array.

**Test.** `tests/python/test_exact_results.py`: `test_a_default_that_is_not_converted_shows_what_a_later_one_changes` is expected to fail.

**Found by** a tester of the fix of [resident_index_hides_a_default](resident_index_hides_a_default.md).
