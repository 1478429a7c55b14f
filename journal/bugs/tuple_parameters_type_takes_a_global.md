# A tuple parameter's type took a global

**Found by.** A check of a fix.

**Showed.** In `fn f(v: ([0..n] f64, f64), n: int)`, the first `n` was the top level's. No release had this.

**Cause.** An array's type sees later parameters. [The resolver](../names-and-fields-once.md) missed the arrays inside a tuple.

**Fix.** It looks inside.

**Cost.** None.

**Test.** `later_parameter_in_a_tuple` in `tests/language/test_names.py`.
