# g++ 12.2 made the region `[1..2, 0..2, ...]` start at (1, 1)

**Showed.** A sum over the product of two regions gave 54 for 18, with status 0, and reading an array over it was a false error. It was found by reading and writing arrays of random shapes.

**Cause.** GCC's bug 108599, in 12.1 and 12.2 with AVX. It takes a constant of 32 or 64 bytes for a broadcast if its words are equal but for zeros or -1 at the end, such as {1, 1, 1, 0}.
Any constant that a kernel copies could meet it.

**Fix.** Kernels for AVX2 and AVX-512 are built with `-mtune-ctrl=^inter_unit_moves_to_vec`, with which GCC never tries that broadcast.

**Cost.** An integer goes to a vector register through memory. On a busy machine no change showed in the main job (two shapes, one process), and 23 other programs
were between 0.6 and 1.2 of their times, which was mostly noise. Cached kernels are built again.

Looking for the bug in GCC's report of its first pass, to rebuild only such units, failed: later passes make these constants too. `-mmove-max=128` avoids it as well, but undoes [a cure for slow reductions](../reductions-in-the-loop.md).

**Test.** `tests/compiler/test_miscompilation.py`: `test_a_constant_that_ends_in_zeros_is_not_broadcast`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
