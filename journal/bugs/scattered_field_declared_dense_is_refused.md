# A vast field is dense once a stencil on it is in a loop

**Still open.** No fix has been tried yet.

**Showed.** With 20,000 of 1.2e12 cells set, the job is refused for lack of memory.

**Cause.** An array that a loop shifts into itself is taken to fill up.

**To try.** Choose sparse storage when the dense form is vast, by a size that does not depend on the machine.

**Test.** `test_a_stencil_in_a_loop_leaves_a_vast_field_sparse` in `tests/at_scale/test_ordinary_spellings.py`, which is expected to fail.
