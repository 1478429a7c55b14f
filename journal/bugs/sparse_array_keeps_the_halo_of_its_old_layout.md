# A stencil read through the halo of an old layout

**Showed.** After a rebuilt matrix had its region laid out again, a stencil over a sparse array was wrong at the tiles' edges, with status 0.

**Cause.** Whoever changed an array's layout had to drop its halo. `follow_registry` did not if the array had no dense form just then. Nor did `lay_out`, or a swap of transposed arrays.

**Fix.** A halo knows the layout and format that it was made for, and `Instances::halo_of` checks them at each use.

**Cost.** One comparison for each exchange.

**Test.** `test_a_sparse_array_gets_a_halo_for_its_new_layout` in `tests/runtime/test_what_is_kept.py`. A first version, of 300 cells with low thresholds, passed without the fix.

**Found by** a search of 074b70fd.
