# A call in a record's formula was made for each field

**Showed.** In `[i in X] m = m + sum(i * f(a) * m)`, `f` ran once for each field of `m`.

**Cause.** The results of calls were remembered by the innermost pass, which ended with the reduction.

**Fix.** A pass hands them on to the one around it.

**Cost.** Newly refused: a default that changes something, in a call that is made for each field's elements.

**Test.** `tests/language/test_records.py`: `call_is_made_once`, `default_for_each_field`.

**Found by** reading the code while fixing the bugs around it.
