# A function that was written out in place did not evaluate what it did not use

**Showed.** `first(i, x[i + 9])` reported no error for each element if `first` ignored its second argument, or used it only under an `if`; called once, it did. So with its `let`s.

**Cause.** Arguments and `let`s were put where their names are used, and nowhere else.

**Fix.** `front/check/evaluations` adds those of their parts that could fail, unless the formula is sure to evaluate them.

**Cost.** Those parts may be evaluated twice. Programs that relied on the missed errors now stop.

**Test.** `tests/language/test_calls.py`: `test_every_argument_and_let_is_evaluated`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
