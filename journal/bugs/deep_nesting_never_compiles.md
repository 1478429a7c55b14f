# Deep nesting never compiled

**Showed.** The time to compile doubled with each level of nested loops or reductions. So it did along a chain of functions that each call the next twice.

**Cause.** `Liveness` began each loop's fixed point afresh on every walk of the loop around it, and the search for signs of zeros visited a
reduction's inputs twice.

**Fix.** Each loop keeps its set between walks, and each input is visited once. A function that would write out more than 500 calls is called, as a recursive one is.

**Cost.** Nothing is fused across the call of such a function.

**Test.** `tests/language/test_program_texts.py`.

**Found by** the independent review of 7604032.
