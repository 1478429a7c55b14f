# A vast field was dense once a stencil on it was in a loop

**Showed.** With 20,000 of 1.2e12 cells set, the job was refused for lack of memory.

**Cause.** An array that a loop shifts into itself was taken to fill up.

**Fix.** An array of 8 GiB or more on each tile starts sparse unless a statement is sure to fill it. It becomes dense once over one element in 32 is not zero. [More](../what-stays-sparse.md#sizes-overrule-the-form).

**Cost.** A wave that really is so large on each tile, and starts from a few sources, runs on lists until it has spread, and its statements do not fuse. `dense`, or more tiles, gives the old plan. A field whose size is computed from data still needs the word `sparse`.

**Test.** `test_a_stencil_in_a_loop_leaves_a_vast_field_sparse` in `tests/at_scale/test_ordinary_spellings.py`, and other spellings in `tests/sparse/test_staying_sparse.py`.

**Found by** the independent review of 7604032.
