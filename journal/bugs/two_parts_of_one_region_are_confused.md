# Two parts of one region with equal bounds were confused

**Showed.** After dimensions got names, with `region Sources = Line by 2` and `region Receivers = Line by 2`, `[Sources, Receivers] d = r - s` was refused, and an
array over `[Receivers, Sources]` was silently read untransposed. Both had been right. `[Sources] d = min[Receivers](abs(s - r))` read `s` at the receiver.

**Cause.** A part kept its region's name and got none of its own, so only bounds could tell two apart.

**Fix.** A declared part has its own name as well, and an index of the same declaration suits an array best.

**Cost.** None.

**Test.** `tests/language/regions/two_parts_of_one_region.tsl`, `tests/diagnostics/two_parts_of_one_region.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
