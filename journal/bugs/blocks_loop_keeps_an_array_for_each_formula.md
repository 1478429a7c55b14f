# A block's loop kept an array for each formula

**Showed.** A loop with twelve formulas such as `0.1 * i`, over an array of 16 MB, took 238 MB.

**Cause.** `tabulate_formulas` in `lower/private_loops.cpp` stored every formula of the indices that no trip changes, however cheap and however many.

**Fix.** It stores only those with a division or a call, and no more of them than the loop has arrays of its own. Leaving out the cheap ones would not have been enough: twelve roots took as much.

**Cost.** The other formulas may be computed on every trip. That was not timed.

**Test.** `tests/runtime/test_memory_in_bounds.py`: `test_a_blocks_loop_keeps_no_array_for_each_formula`.

**Found by** a review; it was a known issue of 0.2.0.
