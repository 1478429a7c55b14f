# A default that called a parameter was refused

**Found by.** A test of resident jobs, after [names were resolved once](../names-and-fields-once.md).

**Showed.** `fn f(x: f64, g: fn = twice, y: f64 = g(x))` gave "this would change `x`". No release had this.

**Cause.** A function that is not yet known may change any argument, and the default's stores were judged before `g` was bound.

**Fix.** They are judged after it.

**Cost.** None.

**Test.** `default_that_calls_a_parameter` in `tests/language/test_names.py`.
