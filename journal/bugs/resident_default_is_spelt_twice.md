# In a resident job a later default saw an array's default unconverted, or called it again

**Showed.** With `fn f(a: [R] f64 = counts, k: f64 = sum(a * a))`, where `counts` holds `i32` and has a border, `job.f()` summed in 32 bits and wrapped.
A border in the parameter's type was missed too, and a default that is a call ran again, and out of order, for each default that used it.

**Cause.** The driver pasted the text of a default that was left out into the later ones.

**Fix.** The driver makes a default's call once, in its turn, and passes the result. Where the call would convert it, later parameters see a converted copy.

**Cost.** A copy. At first it [lacked the default's border and storage](resident_converted_default_loses_its_marks.md).

**Test.** `tests/python/test_exact_results.py`: `test_a_later_default_sees_an_array_as_the_call_made_it`.

**Found by** a tester of the fix of [resident_array_default_is_a_copy](resident_array_default_is_a_copy.md).
