# One allocator for large arrays

**Problem.** Large memory came from five places: a pool of exact lengths for dense arrays, plain mappings for sparse vectors, a best-fit list for those during
assembly, a pool of slabs for checkpoints that arrive, and the heap that workers share. What one had freed no other could use.

**Choice.** All but the shared heap are now `base/large_memory`: best fit over huge pages, with neighbours joined, which is what assembly had. The dense pool's rule for
when to keep freed mappings (it remembered the lengths that it regretted giving up) went. Joined ranges serve any length, so it is enough to unmap every free huge page before mapping more.

Rounding each mapping up to huge pages could nearly double an array of just over 2 MB. So ranges are cut from their upper ends, and the rest joins the next mapping, which Linux puts just below.

Three iterations of the main job, so nearly all set-up; four cores of a busy Xeon, medians of three alternating runs, before and after:

| | `grid`, 32 processes | `rays`, 32 | `skew`, 32 | `latency`, 32 | `rays`, 4 |
|---|---|---|---|---|---|
| Peak MB of a process | 45, 49 | 87, 79 | 55, 48 | 16, 17 | 354, 299 |
| Seconds of set-up | 0.19, 0.18 | 0.93, 0.70 | 0.45, 0.36 | 0.07, 0.07 | 0.76, 0.54 |

The price is that a process with any array of 64 kB takes a whole huge page, and that freed memory stays with the process until it next maps more, or has assembled an operator.
