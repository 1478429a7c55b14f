# What a process added to its own elements travelled out and back

**Showed.** A hundred trips of `f[4 * e + i] += ...` on 8 processes sent 29 KB on one machine, and 954 MB on two. On one machine the same happened from 65 processes on. The answers were right.

**Cause.** A sum by key follows routes of several stages, which share the owners out evenly at each. So a piece left its worker even if that was its owner.
The known issue had blamed a message between every pair of processes. That is so only inside one machine: beyond it, a worker talks to a few others at each stage.

**Fix.** A worker's own pieces stay at home (`ReduceOnce::run`). Others then combine only the nodes of the fixed tree that lie on either side of the owner, as [deputies](../crowded-owners.md) do. No bit changes.

**Cost.** For a key that every worker has, its owner gets up to 2 log2(tiles) pieces from its own group, where it got one.

**Test.** `test_what_a_process_adds_to_its_own_elements_does_not_travel` in `tests/at_scale/test_open_crowding.py`.

**Found by** a search for a test of [that known issue](some_layouts_stay_unbalanced.md).
