# The size of the source

**The aim** for round 2 was to replace special paths with general mechanisms, and so to end with `src/` no larger than it began. **It was missed by over a quarter.**

| Lines in | After the move into eight folders (cbc260f) | At 07d647e | At 784ac3c | What came |
|---|--:|--:|--:|---|
| `base` | 7,067 | 10,397 | 10,645 | The FFT, vector `exp` and its kin, the sparse loops, file formats |
| `front` | 10,798 | 12,388 | 12,420 | NumPy's rules, slices, loops for each element |
| `compiler` | 11,161 | 17,614 | 19,397 | The loop IR, pipelines, tables, lines, product kernels, guesses, priced warnings |
| `comm` | 3,747 | 6,091 | 6,515 | The scatter plan, and our own TCP |
| `data` | 12,915 | 11,106 | 10,715 | Hand-written products and their exchange left |
| `runtime` | 4,782 | 6,708 | 6,839 | Stages, saves of what changed, calls from outside |
| `cluster` | 15,507 | 16,714 | 16,692 | Failure domains and stragglers came; etcd left |
| `tools` | 2,108 | 3,746 | 3,740 | The resident job and the C library |

Some of that is new features, which replace nothing. But the compiler's growth is not: the wrong guess was that a general mechanism lets its special cases go.
Mostly it needs a fall-back beside it for the sizes where it cannot serve, such as a gather beside a table, a loop in step beside a function, and column sweeps
beside a recurrence.

After 07d647e we set out to shrink every folder, by turning paths off one at a time and timing what was left. Nearly all stayed: without traversals sparse programs took 6 to 126 times
as long, without the product of two matrices 3 to 10, and without any of five ways to run a dense reduction 1.2 to 12. Meanwhile each new set of programs found causes that needed more code.

At ceebf05 it is 89,348. Sparse operands that are expanded block by block, relayed fetches, the client's vote and a second guard against GCC came meanwhile. A search with the linker and cppcheck
found only two functions that nothing calls.

## The design's counts
| | Before | Aim | At 784ac3c |
|---|---|---|---|
| Ways to move elements | 8 | 2 | Boxes, and by index: on a scatter plan or [routed once](one-off-routing.md). Sorting sparse entries is a third |
| Combines along the fixed tree | 4 | 1 | 1 |
| Ways to run a sparse statement | 5 | 2 | 4 |
| Kinds of plan step | 32 | about 22 | 30 |
| Allocators; supervisors of workers | 5; 2 | 2; 1 | 2; 1 |
| Terms in the glossaries | about 60 | about 25 | 25 in `ARCHITECTURE.md`, but mostly because the others moved to their folders' READMEs |
| Lines in `src/` | 68,090 | no more | 86,963 |

What did go: etcd, UCX's TCP transport, the products' intrinsics and codings of repeated values, their links, relays and junctions, the rules for which arrays are sparse, and the keyed reductions' own exchange.

## A newcomer's trial
Someone who had not seen the code added a pass and a sparse format from `ARCHITECTURE.md`, at 9862c99. Both compiled at the first try, but:
- The format was almost never chosen, because the recipe did not say that a format sees renumbered indices.
- A deliberately broken format passed all nine tests of products. A test now fails unless some test matrix has each format.
- The formats were listed in about 15 places, two of them by position. They are now one enumeration, though the loops that write and read a panel still name each.
- The recipe for a pass did not say where in the order it must go to be tested at all, and a language test outside a subfolder was silently ignored.

Both recipes were rewritten, in the READMEs of `passes` and `sparse`. The trial was not repeated.

## Strings, ids and dead code
Built-in functions were compared by name in some twenty files. They are now an enum with one table (`front/tree/builtins.h`); a list of macros would have been shorter, but hides the names from a search.

No `int` becomes a `Rank` or a `TileId` unless it is named as one. That touched about 150 lines, and showed two places where an index into a list of peers was declared a `Rank`. It also turned
`vector<Rank>{0}` into an empty vector without a warning, which a unit test caught. The other direction stays implicit, since ranks and tiles index vectors everywhere and cannot become each other that way.

A build without inlining, linked with `--gc-sections`, and cppcheck found two unused functions between them. What is left of the excess is not dead code, but paths that programs take.
