# Deep nesting never compiled

**Showed.** The time to compile doubled with each level of nested loops or reductions.

**Cause.** `Liveness` began each loop's fixed point afresh on every walk of the loop around it, and the search for signs of zeros visited a
reduction's inputs twice.

**Fix.** Each loop keeps its set between walks, and each input is visited once.

**Cost.** None.

**Test.** `tests/language/test_program_texts.py`.
