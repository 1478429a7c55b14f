# Users' reductions, as fast as the loops one would write

**Since then** ([reductions-inside-reductions.md](reductions-inside-reductions.md)): lines in one expression do fuse, and one sorted table replaced the partitioned and the hashed.

**Problem.** A reduction's inputs were written to columns, sieved by the mask, and handed to a reducer that copied the state in and out
of every call. That suited `sum`. Of the everyday programs in `bench/everyday/programs/reductions`, the worst took over 100 times as long as its twin.

**Lines.** A reduction or scan along dimensions is now one loop nest whose states are an operand (`emit/line_loops`, `runtime/line_sweeper`). It replaced
separate code for scans. There are two loop orders, by whether the last dimension is kept, and in both a state stays in registers while memory is read
in order. Lines are never fused with other work, so their bits do not depend on what stands beside them. The price is that two of them over one array read it twice.

**Masks and keys** are inputs like any other, so the sieve went. Work in `accumulate` that does not depend on the state moves into the inputs, where it is vectorised.

**States.** `s = f(s, x)` updates `s` in place (`emit/in_place`), though only one state of a call. Small arrays and complex numbers are split into lanes.
A `while` loop in an element's function runs in lanes, until the last of them is done (`emit/loops_in_lanes`). `top_k` keeps a heap.

**What moves.** A state can be larger than the elements that made it: a median's is. So the runtime compares bytes, and either merges states where the elements lie,
or sends the elements to the owner of the result. An ordered reduction of a whole grid is reduced by rows, and only the rows' states travel.

**The main job's histogram** spent about 19 ns an element in a hash table that missed the cache. Partitioning the keys first, so that each part is a small dense table, takes about 4 (`perf`, the latency shape).

**Most of the time went to GCC**, and each trap cost a factor of two or more. Read the assembly before designing anything.

| What it did | Cure |
|---|---|
| Unroll-and-jam spilled a strip's states | `-fno-loop-unroll-and-jam` |
| Partial redundancy elimination turned a clamp to constants into branches | `-fno-tree-pre` |
| Threaded jumps through `min` and `max` that spread NaN | selects that it cannot see through |
| Kept a copied struct in memory | copy field by field |
| Divided by a stride that was always 1 | unit strides are literals |
| Loaded 512 bits that it had just stored in two halves | `-mmove-max` |

**Wrong guesses.** Sifting `max_at`'s elements against the best so far made it twice as slow, until the division above was gone. Choosing at run time how an ordered
reduction moves gave small ones rounds of their own, so the choice is made when compiling if the sizes are known.

**Not built.** A whole reduction whose state is too large for lanes still goes through columns (`folded_stack`, `running_covariance`: 2 to 2.5 times their twins).
Reductions bound by latency, such as the longest run, want more lanes than one vector has.
