# The size of the source

**The aim** for round 2 was to replace special paths with general mechanisms, and so to end with `src/` no larger than it began. **It was missed by a quarter.**

| Lines in | After the move into eight folders (cbc260f) | At 07d647e | What came |
|---|--:|--:|---|
| `base` | 7,067 | 10,397 | The FFT, vector `exp` and its kin, the sparse loops, file formats |
| `front` | 10,798 | 12,388 | NumPy's rules, slices, loops for each element |
| `compiler` | 11,161 | 17,614 | The loop IR, pipelines, tables, lines, product kernels, guesses |
| `comm` | 3,747 | 6,091 | The scatter plan, and our own TCP |
| `data` | 12,915 | 11,106 | Hand-written products and their exchange left |
| `runtime` | 4,782 | 6,708 | Stages, saves of what changed, calls from outside |
| `cluster` | 15,507 | 16,714 | Failure domains and stragglers came; etcd left |
| `tools` | 2,108 | 3,746 | The resident job and the C library |

Some of that is new features, which replace nothing. But the compiler's growth is not: the wrong guess was that a general mechanism lets its special cases go.
Mostly it needs a fall-back beside it for the sizes where it cannot serve, such as a gather beside a table, a loop in step beside a function, and column sweeps
beside a recurrence. Kinds of plan step went from 32 to 31, where the aim was about 22, and the glossary in `ARCHITECTURE.md` is no shorter.

What did go: etcd, UCX's TCP transport, the products' intrinsics and codings of repeated values, their links, relays and junctions, and the rules for which arrays are sparse.
