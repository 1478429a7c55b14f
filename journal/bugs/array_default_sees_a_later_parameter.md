# An array's default read a later parameter

**Showed.** In `fn f(v: [Line] f64 = scale, scale: f64 = 2)` the default was 2, and not the top level's `scale`.

**Cause.** `Binder::needs` let an array's default see all values.

**Fix.** Every default sees just the parameters before it, as the manual says.

**Cost.** Such a default is refused if nothing else has the name: put the value first.

**Test.** `tests/language/functions/default_does_not_see_a_later_parameter.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
