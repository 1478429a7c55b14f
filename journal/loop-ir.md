# A loop IR, and natural loops

## The problem
Code generation went from a sweep's tasks straight to strings, so nothing could be moved or cut once it was in a loop. And the passes knew only arrays that are
read at their own index. The programs of `bench/everyday/programs/grids` showed the cost. Each row below is one general mechanism.

Tessel's time on one core over its C++ twin's. *Before* is from the everyday README (a Xeon, c15c021). *After* is the best of three alternating runs on a heavily
loaded EPYC as each mechanism landed, so trust only the large changes; the everyday README has the final figures.

| Mechanism | Where | Program | Before | After |
|---|---|---|--:|--:|
| Whole-number constants reach shifts, functions and steps | `ir/constants` | `advection`, `clock_offsets` | 2.7, 12 | 1.5, 1.2 |
| Integers divide in lanes (with vector `exp` and `cos`, [elementary-functions.md](elementary-functions.md)) | `kernel/division.h` | `station_signals` | 3.0 | 0.26 |
| A new array is stored over an input that is dying, and a spare keeps its border | `passes/reuse_storage` | `leapfrog` | 1.6 | 1.1 |
| An array is computed only at its reader's stride | `passes/substitute_arrays` | `blur_and_subsample` | 6.8 | 1.4 |
| A loop along rows moves inside its sweeps | `lower/recurrences` | `recursive_filter` | 8.9 | 0.85 |
| Invariant elements are read once; a moving one comes from a kept copy | `passes/keep_subscripts`, `BoundOperand::slide` | `heated_plate` | 2.7 | 2.0 |

## The IR
A nest is a straight line of instructions over locals that are assigned once. Three passes work on it.
- **Sharing** computes a repeated expression once. It was added last, for the C++ compiler's sake: a random program with look-ups nested four deep gave a kernel
  of 376 KB, since each check repeats its subscript, and took 83 s to test. Sharing cannot reach under a condition, so that one
  also needed a look-up that names a strided subscript once; another fell from 43 s to 4.
- **Hoisting** moves what is invariant out to the row or the block. GCC does that for arithmetic, but not for a check such as `n != 0`, and one check in a loop that
  overwrites its input made the whole loop scalar.
- **Splitting** cuts a nest around an `extern`, a `while` or a float remainder, and between such checks and such stores. The parts hand values on in the columns that
  sweeps already had, so a part is just another nest, and the emitter needed no change.

A tree of loops, as in Halide, was not needed: the runtime owns tiles and blocks, so only the innermost loops are left to transform.

## Integer division
The first plan was to split the loop around each division. But then `flatten`, `%` and every `div` inside a function or a step stay scalar. The second was one division of
doubles, falling back to a checked rerun beyond 2^52; but hashes are that large all the time, and every block would run twice. So it is long division in two digits of
49 bits, exact for all 64-bit operands, with no branch. It needs AVX-512's conversions; elsewhere the processor's own division gives the same numbers.

GCC 12 turns `double(int(x))` into `trunc(x)` when nothing may trap, so `f64(0 div -3)` of 32-bit integers came out as -0. Random seed 252 found it.

## Recurrences
Only a loop inside an `iterate` runs so, since [any other must be saved as it goes](bugs/recurrence_in_one_pass_is_never_saved.md).
Eight rows go side by side, since one row alone waits for each step's result. With a row count that GCC could not see, it did not vectorise across them: 1.19 of the twin,
against 0.85 with a fixed eight and a remainder. A short-term over long-term average, with three divisions a step, gained little over the column sweeps (0.22 s against 0.24),
which already vectorised across 2,000 rows that fitted the cache.

Rows that tiles cut could run as a wavefront. The loop as written is kept as a fall-back instead, which costs no new runtime code; layouts prefer whole rows.

## What failed
- The first splitter put a part's loads at its top. After a masked store in the same part, that read the old element. The language tests found it.
- Single elements leave loops, but whole reductions do not: a loop that repeats one is usually timing it.
- Without the prefetches, or with the strips unrolled, kernels that run from cache moved by under 10% either way. With 256-bit vectors they were 7-24% slower.

## Still slow
See also [fields.md](fields.md).
- `prolongation` (3.2) spreads values among zeros and then smooths. It makes three passes; one would need subscripts that divide, and a loop unrolled by their period.
- `heated_plate` and `point_sources` take one or two microseconds a step in C++, and walking the plan costs about as much again.
