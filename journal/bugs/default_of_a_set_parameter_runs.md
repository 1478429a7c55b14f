# The default of a parameter that was set still ran

**Showed.** With `param m = f()` or `param m = sum(10 div a)`, the call or the reduction ran, and could fail, though `--set m=1` gave the value.

**Cause.** They are statements ahead of the declaration, which alone looked at the setting.

**Fix.** The checker leaves such a default out if the parameter is set.

**Cost.** Such a program is compiled again for each value of that parameter.

**Test.** `tests/language/scalars/defaults_that_are_not_needed.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
