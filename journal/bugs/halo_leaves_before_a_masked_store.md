# A halo leaves before a masked store has reached it
**How it showed.** By reading `runtime/early_halos.cpp`. With `[(i, j, l) in Grid where i >= 50] a[i - 50, j, l] = ...` before a stencil of `a`, a sum was 3,566,137,200 on one machine and 3,557,167,200 on two. Nothing was reported.

**Cause.** To find the block that stores a part of the halo, the sweep counted from the first element that its tile stores, and took that to belong to the tile's first index.
A masked store may have indices whose targets lie before the array. The count was then short by so many, and those instalments left with the values of the iteration before.
No random program had run on several machines with tiles of several slabs.

**Fix.** The block is found by inverting the sweep's anchor, which is exact, with strides too. It costs nothing. No release had the bug.

**Test.** `test_a_masked_store_may_begin_outside_its_array` in `tests/runtime/test_halos_between_machines.py`.
