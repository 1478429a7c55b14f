# Sums over a window are written out

**Problem.** People write filters and finite differences as `sum[d in -4..5](w[d + 4] * f[i + d])`.
Timing 28 common idioms on 4 million values showed these to be far slower than the same stencil
written term by term: as a reduction along a dimension, each index gets a state, and the results take
a round to reach their owners.

**Kept:** when the reduction's steps are those of a sum, its region is at most 125 indices written in
numbers, and some subscript adds its index to the statement's, lowering writes out the terms in order
(`src/compiler/lower/windows.cpp`). Ten passes on 2 processes, one run each on a busy machine:

| | As a reduction | Written out |
|---|---|---|
| 3 x 3 window | 0.54 s, 108 MB | 0.15 s, 58 MB |
| 9 points along a line | 0.48 s, 109 MB | 0.05 s, 58 MB |

Windows whose size is a launch parameter, and those of other reductions, still take the general way. For long sums over sparse arrays, see [what a statement may cost](what-stays-sparse.md).
