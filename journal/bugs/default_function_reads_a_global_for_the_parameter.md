# A default function read a global in place of the parameter

**Showed.** In `fn step(x, dt, change: fn = fn(v) = dt * v)` the default read the top level's `dt`.

**Cause.** `mentions` in `binding.cpp` did not look into a function's body, and a parameter that it missed was left out of the scope.

**Fix.** `mentions` is gone. `free_names` is the one walk, and it decides only the order of binding: a parameter that it missed would be an error, not a global. An array parameter also has its declared dimensions in a default, as it has in the body.

**Cost.** None.

**Test.** `tests/language/test_names.py`: `default_function`, `dimension_of_a_parameter`.

**Found by** a search of 074b70fd.
