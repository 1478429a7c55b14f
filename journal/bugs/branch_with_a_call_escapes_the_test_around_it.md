# A branch with a call escaped the test around it

**Showed.** `if i > 0 then (if robust then a[i - 1] - median(a) else a[i - 1]) else 0` read `a[-1]`.

**Cause.** The inner choice was stored for every index, ahead of the statement.

**Fix.** Only the calls are made ahead. A branch that must be stored is stored under the conditions around it (`Domain::guards`).

**Cost.** None.

**Test.** `tests/language/control/calls_in_branches.tsl`.

**Found by** the independent review of 7604032.
