# An oracle in NumPy

**The problem.** Tried independently, Tessel gave wrong answers that thousands of random programs had missed. They compare compiled code with the
interpreter, and the two share the checker and the library: when the checker lost stores to components, both lost the same ones.

**The choice.** `tests/oracle` writes each random program twice, in Tessel and in NumPy, and the NumPy side knows only the manual.

**The hard part is rounding.** The manual leaves open the grouping of a sum, and a last bit that differs can flip a comparison three statements later.
- *Compare within a tolerance.* Not built: it cannot tell -0 from 0 or see a small lost term, and it fails falsely after any branch.
- *Round every term to quarters first,* as `tests/random` does. Exact, but the rounding hides the plain `A[i, j] * x[j]` that the compiler looks for.
- *Run the twin while drawing it.* Chosen. Each sum's terms show whether any grouping could round. If so its result is only printed or stored, and is
  compared within a bound; a statement that would compute with it is drawn again. The same device discards reads outside an array, so the generator
  needs no proofs.

**Cost.** A program takes about 0.6 core-seconds on three sets of data, nearly all in the C++ compiler. Given three cores it took 0.9, because Tessel then starts
more compilers; so most programs are held to one.

**It finds the old bug.** With the component-store bug put back (one condition in `check/stores.cpp`), 2 of the 45 programs of that theme among CI's 500
differed. Such arrays have since been made commoner.

**What else it found,** in its first two hours, while the compiler was being rebuilt. Each is now a test.

| Fault | Kind |
|---|---|
| `[i in L] y = scan sum(a * w[i])` held `i` still while `a` moved | Wrong answer, interpreter too; now an error |
| `a[key] += v` turned every untouched -0 into 0; and later, the same for a sparse target | Wrong answer, interpreter too |
| `sum(i32(x))` did not narrow its terms | Wrong answer |
| A swap was delayed past the product that read its array as row scales | Wrong answer |
| A complex matrix's row sums were a product with ones, which turned `inf + 2i` into NaN | Wrong answer |
| GCC 12 exchanged the parts of a complex number in a product's loop | Wrong answer |
| Endless recursion in the compiler on `B * (1 / A[j, j])`; a subscript lowered twice; a keyed reduction inside a sparse statement | Crashes |
| A scan in a sparse statement kept a whole line for each nonzero | Needless refusal |

**The count.** Over 25,000 programs were run, on sixteen successive commits from dd47363 to b3fcf81 and as the generator grew, so a few thousand seeds were used
twice. Every difference was one of those above or a mistake in the oracle. No one commit has had 20,000: the longest clean runs were 3,100 on 7b3608a and 2,700 on cdffcd3.

Later it gained the flush mode, long slices, `argsort`, real transforms and bordered sparse matrices (13 themes), and ran beside a day of work on the compiler. It found one wrong answer
then, a diagonal `a[j, j]` in a sweep of two dimensions, which 6adfad2 mends.

**GCC's fault** looks like its bug 114375: a vectorised load under a mask ignores a permutation of the fields. It needs an element of several fields, read under a
condition, whose address is known outside that condition, as with a moving pointer. We first thought `-fno-tree-sink` a cure, since it mended the failing
loop; but it broke others, which index with `a[k]` and had been safe because the address sank into the branch. So the two loops that moved pointers are
kept scalar. That ruled nothing out elsewhere, and no flag turns off just this transformation: `-fno-tree-loop-if-convert` would make every loop with an `if`, `min` or
`exp` scalar. So `compiler/build.cpp` now reads the vectoriser's own report (a cost within the noise of a 4 s build), and uses that flag for just those translation units in
which a masked load was vectorised as part of a group.

**Wrong guesses.** The first 1,500 programs looked broad, but `explain` showed that hardly any reached a prepared product or a pipeline of stencils. Themes
aimed at those found a wrong answer in three of their first sixty programs. And NumPy is not always the fixed point: its complex product fuses multiply-adds for
some strides only, so the model spells that product out.

## A search by reading, from 9862c99 to 784ac3c
Someone who had written none of that day's changes read them and aimed programs at them. **Read:** rows bounded by masks, slices of a statement's own target, speculative
conversions, reductions along lines, nested and sharing a loop, what a reduction sends, the sorted table, carries and one-off routing, sparse borders, masked and counted gaps, stores
that wait, look-ups, layouts, gathers that copy, fused normal products, and saves of changed parts and of distances. **Not read:** `src/cluster`, the packing of checkpoints,
transports, planned scatters' routes, clustering and bisection, and most of the front end's reshaping.

**Run:** 75 programs written by hand, and about 1,450 from throw-away generators, on successive commits and mostly with unoptimised kernels. Most had two or three sizes and four
layouts, against the interpreter; 56 were large, against the build of 9862c99. 80 with inexact floats were compared bit for bit at one tile count (up to 2,300 tiles, and
19 processes on 10 simulated machines). 64 runs had a worker killed twice, and printed what undisturbed runs did.

| Fault | Kind | Test in `tests/language/reductions` |
|---|---|---|
| A keyed reduction that went by rows checked the keys of rows without elements | False error | `keys_of_empty_rows` |
| A function with a `while`, or an `extern fn`, ran outside its mask: in a nested reduction, a line's bounds, a product, a sparse query and a count of zeros | Hang or crash | `guarded_loops` |
| A gather in the condition around two nested reductions | Kernels did not build | `nested_under_a_gather` |

None was a wrong value. The second came from asking only `can_fail` before computing something where the program had not asked for it; `Effects::needs_guard` is the right
question. Its price is that a masked statement which gives such a function to a sparse reduction now visits every index, as one that can fail already did. Moving the
statement's mask into the reduction's would mend both. The third was found by a generator that puts failing operations under the masks that make them safe, which the oracle might copy.

**Left as they are** (the first has [since been fixed](bugs/interpreter_misses_three_errors.md))**.** The interpreter computes a reduction only when a result is wanted, so it misses three errors that compiled programs report: `a[key] += v` outside an empty
`a`, a failure in a line of a scan that the statement's mask leaves out, and one in a reduction whose statement is empty along an index that the reduction does not use. And `+=`
on one element of a sparse `f32` array in a loop is rounded once, where a dense array rounds on each trip: 16777216 plus nine ones is 16777224, not 16777216.

## Twenty thousand on one build
A first attempt, on 784ac3c, was cut short after 19,100 programs. Three had differed.

| Seed | What | Cure |
|---|---|---|
| 609666 | **A wrong answer:** every eighth element of `a[i] = a[i][2] * a[i] - a[i]` | Below |
| 608024 | The oracle let `i32(nx) * i32(nx)` wrap, which the manual makes an error | Such a statement is drawn again |
| 609151 | A last bit. An array that is stored sparsely adds `(a + u) + v`, and a dense one `a + (u + v)` | It was a bug: see [its journal](bugs/storage_changes_what_plus_equals_gives.md) |

**GCC's second fault.** The wrong answer went away without `-fstack-reuse=none`, which we had added that day, so we blamed the flag and withdrew it. *That was a wrong guess, and left the bug in.*
The vectoriser's output was right. GCC 11 and 12 then use `vpermilpd`, which cannot leave a pair of lanes, for the shuffle {1,1,2,4,4,5,7,7} of eight doubles; five lines of C show it.
The flag had only changed which shuffle was asked for. Once we knew that, a program of three lines, which multiplies components (0, 2, 2) of one `f64[3]` by those of another, was wrong with no flag at all.

| Option | |
|---|---|
| Vectors of 256 bits everywhere | Gives up AVX-512 for every program |
| Refuse every `vpermilpd` of 512 bits | Complex products use it rightly, and a wrong one can have the same operand as a right one |
| **Have GCC write beside each instruction what it was meant to do (`-dP`), and check that** | Chosen. It costs no time that we could measure, and only a unit with a wrong shuffle is built again, with 256 bits |

The old build fails one of the 27 orders of three components, which are now a test. With the cure, 5,600 random orders of 3 to 9 components of four types were right, on AVX-512 and AVX2.
The oracle optimises only about a sixth of its programs, which is why this took so long to meet; `--compiler g++` now optimises them all, and 1,500 programs built so on 9692c22 were right.

**On edaa153, seeds 800,000 to 819,999 gave no difference.** Only the client of a job with checkpoints has changed since.

## A second search by reading, from 715334b to 602f132
**Read:** expanded sparse operands, counts of zeros in runs, long sparse windows, scans that fetch lines, states for rows and keys, the boxes that scatters and `+=` mark,
relays, stripes, broadcast boxes, look-ups through groups, far shifts, joined rows, masks within limits, the new loop fission and the table of traits. **Only skimmed:** cuts that look ahead,
kept products, and prefetching for a lead. **Not read:** `src/cluster`, renames, files that were only split, and the check of GCC's shuffles.

Most of these paths begin at sizes that the interpreter cannot afford, or at 33 to 257 workers. So three runs in four used a throw-away build **with each threshold lowered to almost nothing.**

| Run, on four successive builds | Compared with |
|---|---|
| 986 generated programs of seven statements, each at six sizes, strides and offsets, with up to 97 tiles | The interpreter |
| 153 with inexact floats and up to 1,100 rows, on three threads or without fusion | The bits of one process, mostly with dense copies in place of expansion |
| 115 with inexact floats, in which a worker was killed twice | The bits of an undisturbed process |
| 61 by hand: NaN, -0, overflow, and reads and keys that stray. One more on 67 and 70 processes, at the true thresholds | The interpreter |
| Over 300 of the oracle's, and 60 sparse ones of `tests/random` on simulated machines | As usual |

Kernels were optimised for the second row and for the loop optimisations, and in about a third of the other generated programs. **No value was wrong.** But the same morning another
search found a race between threads in a product's `finalize` (5b13e4a); none of these large programs had such a product.

**Left as they are.**
- Since fixed ([journal](bugs/empty_bordered_array_is_a_false_error.md)), a false error: an *empty* array with `border clamp` is taken to be always readable, so `sum[i in R where i > 7](c[i, 0])` fails even if the mask is never true.
  The plain cure, a check at each element, would slow every masked stencil.
- The note `at index` of an error in a window lists the indices in the loop's order, not the program's. For a division by zero in a long sparse window it names a failing index that depends on
  the tiles, not the first.

## A search for races between threads, at d93bed6
ThreadSanitizer had missed the race of 5b13e4a, because threads share one tile's sweep only if it has several slabs, of up to 65,536 elements each. So we read all that a task of `Threads::run` can reach,
and ran large programs on three threads, under the sanitizer and against the bits of one thread: the 89 everyday ones (shrunk), the 15 sparse solvers and two examples. **There was no further race, and no bit differed.**
Most of the sanitized runs used a build from just before 5b13e4a, and six were cut short by a time limit.
`tests/runtime/test_threads.py` now takes each threaded path. Its products' program makes the sanitizer report both races of that older build (the scratch, and the memory for kept blocks); at d93bed6 it reports nothing.

A product's kernels all use thread 0's context. That is safe only while lowering refuses a product that can fail.

## After splits and private block loops
Kernels were optimised, and the machine had a load of 120 to 250, so the counts are small.

| Build | Seeds from | Oracle | `compare.py`, in all five modes | Found |
|---|--:|--:|--:|---|
| c2b83d46 | 41,000,000 | 24 | 96 | Nothing |
| 8664b6bc | 42,000,000 | 72 | 312 | No wrong value. The kernels of `42000276 --recurring` did not compile: a row's limit named a mask that fission had left in another nest. That is fixed |

A throw-away generator of loops over a block's variables found [a wrong value](bugs/shared_read_in_a_private_loop_has_no_border.md) in 44 programs, and none in 100 more after the fix. About a quarter of those were optimised.

`41 --teams` did not compile in five minutes. Fission cut one nest at each of its many remainders, and each part repeated all that was hoisted. With a limit of 16 such parts its kernels are
2.5 MB, where they were 6.6, and the whole comparison takes 132 s of processor time. Finding the arrays that procedures share only once took a program of 60 recursive functions from 5.6 s to 0.6.
