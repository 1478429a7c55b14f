# A recursive function with `int(...)` crashed the compiler

**Showed.** `let m = int(n / 2)` before a recursive call on arrays ended `tessel run` with SIGSEGV.

**Cause.** `choose_layouts` moved statements out of a body while the effects of the recursive call were read from it.

**Fix.** It copies them, and replaces the body at the end.

**Cost.** None that can be measured.

**Test.** `tests/language/functions/recursion_after_a_conversion.tsl`.

**Found by** the independent review of 7604032.
