# Holding the compiler to an interpreter

**Problem.** The compiler fuses, reorders, recomputes and distributes. Tests written by hand cover
the cases that their author thought of: the first hand-written language tests found one gap, and no wrong
answer in dense code. Random programs found several within minutes.

## The interpreter
It walks the checked tree with one `Bytes` for each value, stores every array densely, and uses only
`identity`, `accumulate` and `finalize`, so a wrong `combine` or grouping shows as a difference. It
shares `src/kernel` with generated code, which unit tests hold to the C++ library instead. Its one
economy is that a reduction's states are remembered until the statement ends; without that,
`a - mean(a)` and every scan would be quadratic.

## Comparing floats exactly
A tolerance on every float fails both ways: rounding that reaches a comparison or an `int(x)`
becomes a large difference, and a loose tolerance hides a stale ghost. So the generator quantises the
inputs of every reduction that feeds anything, which makes it exact in any order, and results are
compared for equality. Sums that really round go only to outputs; those get a tolerance against the
interpreter, and must have the same bits at one tile count with other process counts, threads and no
fusion. Sizes are launch parameters, so one compilation serves three shapes and layouts.

## What it found

| Bug | Seen in | Mended in |
|---|---|---|
| GCC 12.2 fused complex products into `vfmaddsub` in spite of `-ffp-contract=off`, so bits depended on the processor and on a loop's tail | 1 of the first 120 programs | 34ef200 |
| A subscript or reduction that no index needed was computed, and failed | 2 of those 120 | 34ef200, in part; the manual states the rest |
| A bad key for an empty region crashed the worker | 2 of the next 400 | 4f82dce |
| A sweep that computed ghosts ahead marked its *input's* ghosts fresh, although it overwrote that input: wrong answers from a plain stencil loop | 3 of the first 100 solver-shaped programs | cb531a7 |
| A shift between the strides of a bordered array read the wrong element | 4 of 200, once the generator made such shifts | 1cf9e0a |
| Sparse queries: a sum whose unstored terms are not zero lost them; `accumulate_run` took a strided gap's indices as consecutive; a scatter into an empty array crashed | 3 of the first 100 sparse programs | b4aaf4b |
| A sum of products that read its matrix's border was refused | 2 of the next 200 | c45845d |

The exact comparison is what caught the first: any tolerance would have passed it. The mend is
`__builtin_assoc_barrier` in `kernel::multiply`; the test loops went from 8 fused instructions to none
and still vectorised.

**A wrong guess:** that one generator over the whole language would be enough. The stale-ghost bug
survived its first 800 programs, since they seldom put two plain stencil statements over one region
in a loop. `tests/random/solvers.py` makes only such programs, and is now a quarter of the seeds.

Reading the compiler and writing programs against it found what neither generator makes: endless
recursion in a function of scalars (a crash), `table[i * huge]` under a border (a hang), and NaNs in
masked-out columns reaching a sum of products. The first mends of the last two were too narrow: they
missed strides known only at run time, and matrices annotated `sparse`. Such reads are now gathered
and such sums are queries; both are slower, by how much we did not measure. Reading also found that a
product's layout could be forgotten between its feed and its result, if no array held it, which
stopped the job. Each is now in `tests/language`.

**Still open.** A region borrows its cuts from a similar region that an array has already used
(`arrays::Registry`). Fusion may change which was used first, and then a float reduction rounds
differently with `--no-fusion`. It was seen once, in a mean over a 9 x 9 region that no array had.
Reruns, other process counts and recoveries keep their bits. The cure is to fix layouts in source
order, before any pass runs.

Also open: a *region* with a huge stride, as in `sum[i in 0..9 * far by far](a[i])`, still fetches
the whole box around its indices if `a` has a border, and the job stops for lack of memory.

## Interruptions
`tests/random/test_recovery.py` puts the same programs in a long loop, kills a worker after a
checkpoint, and compares with an undisturbed run. It tests the compiler's choice of what is live.
366 interrupted programs showed no difference.

## Counts
About 12,800 programs were run while the compiler and the generators were still changing, each at three
shapes; the goal was 20,000. After the last mend, 2,700 ran with no difference, the last 600 of them
at d1c56b1. A program costs one or two core-seconds. With an axis of length
zero, a run-time error that only the compiled program reports is accepted, as the manual allows.
Another 3,100 (seeds from 500000) ran at 682609b, which makes about 15,900: still short of the goal.
Seeds 500749 and 502621 were refused for an ambiguous index, which looks like the generator's fault.
Seed 502572 differs, and is not mended: the compiled program misses a division by zero in a subscript
of an empty array with a constant border, probably because an earlier subscript is already outside.
`tests/random/compare.py FIRST END` runs more.
