# A default read a global, not the parameter before it

**Showed.** In `fn scaled(x: [R] f64, peak: f64 = max(x))` the default used a top-level `x`. And if a value had the name of a default function, a
global function of the parameter's name was called.

**Cause.** Values were bound before arrays, and defaults were checked by other code than arguments.

**Fix.** `Binder` binds each parameter after those that its type and default name, and `check_argument` checks defaults too.

**Cost.** Parameters that depend on each other in a circle are refused.

**Test.** `tests/language/functions/defaults.tsl`, `tests/diagnostics/calls_for_each_element.tsl`.

**Found by** the independent review of 7604032.
