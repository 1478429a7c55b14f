# Holding the compiler to an interpreter

**Problem.** The compiler fuses, reorders, recomputes and distributes. Tests written by hand cover
the cases that their author thought of: the first hand-written language tests found one gap, and no wrong
answer in dense code. Random programs found several within minutes.

## The interpreter
It walks the checked tree with one `Bytes` for each value, stores every array densely, and uses only
`identity`, `accumulate` and `finalize`, so a wrong `combine` or grouping shows as a difference. It
shares `src/base/kernel` with generated code, which unit tests hold to the C++ library instead. Its one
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
| Fusion changed a mean's rounding, through the layouts: see [tiles-and-layouts.md](tiles-and-layouts.md) | once | 9a7d887 |
| A subscript's division by zero was missed if an earlier subscript was beyond a constant border | 1 of 3,100 | a62162c |
| An array computed where it is read was declared again if that part was empty | seed 1018381 | `regions/empty_part_of_a_formula.tsl` |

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

## Interruptions
`tests/random/test_recovery.py` puts the same programs in a long loop, kills a worker after a
checkpoint, and compares with an undisturbed run. It tests the compiler's choice of what is live.
366 interrupted programs showed no difference.

## Counts
About 15,900 programs ran while the compiler and the generators were first changing, each at three shapes. Then one campaign
ran 20,000 fresh ones (seeds from 1000000), taking up the newest build and generator between batches of 500. It found one
difference, the last in the table. Only its last few batches saw the final compiler; the first 8,500 ran before the new queries.
With an axis of length zero, a run-time error that only the compiled program reports is accepted, as the manual allows.

Most of a program's 2.8 core-seconds went to `g++ -O3`. `tests/random/compare.py FIRST END --quick` builds four in five with `-O0`,
and costs 1.2, though every program now also runs without fusion. A campaign sees only what the generators write: this one could
not find a wrong `A < B` of two sparse arrays until they were widened (4302a44).

A wrong answer got past over 30,000 programs: for sparse arrays, `A < B` was taken to be false wherever `A` is zero, because an empty `optional`
compares less than any number. The generator had compared sparse elements only with constants. It now compares any two values (4302a44), but only the last 2,500
of the 20,000, and 750 sparse ones after them, were drawn so. Reading the lowering with suspicion then found two more bugs, both by programs written by hand.

## Fuzzing and sanitizers
libFuzzer ran on the parser and checker at 3b20498 for 71 CPU-minutes, about 225,000 inputs, with no crash or hang. Its limit on an
input's time is by the clock, so pausing it gives false hangs.

`scripts/sanitize` instruments the kernels too, and collects reports from every process. At 3b20498, on a machine with a load of 300
to 900, no process reported a race, a bad address or undefined behaviour. Not every test passed, though:

| | Failed |
|---|---|
| TSan | Two storms. A node replaces a killed zygote by forking while it has threads, and TSan kills such workers. |
| ASan | One storm, which did not resume after such a fork; one cut of the workers' network; one resumption, at its time limit |

That fork was a real hazard, since the child could inherit a lock that another thread held. A dead zygote is now replaced by running the program
afresh (2fd360e). With that change the storms pass under TSan, and the storms and cuts under ASan; the whole suite was not run again under either.
The failed cut had the right answer, but a process was still there 120 s after the job. It has not been seen again, so the cause is inferred: a coordinator whose
client has once been silent for 5 s stays for `ticks::long_linger` after the job, in case the client was only frozen. That is 120 s, exactly as long as the test waits,
and a sanitized client at such a load can well be silent for so long. The wait is meant.

## What the suite left behind
A `slurmstepd` once outlived the suite. Tests find their processes by a mark in the environment, and that daemon's has none, so one whose `slurmd` had been
killed was never found. It is now known by the log that it holds open. And `scripts/test` runs under a subreaper (`tests/support/leaves_nothing.py`), which inherits every orphan and fails the run if there is one.

Three tests once failed together at a load of 1,300, with false alarms, during 46 s in which the kernel blocked all listing of network interfaces. UCX listed them
in every worker of every epoch, which would have made new workers look frozen; that too is inferred, as the spell could not be brought back. TCP no longer goes through UCX, and only a node or a client lists them, as it starts.

## The sanitizers, after round 2
Both had rotted, since CI runs neither. Under TSan the program did not even start, because a function with clones for several processors is chosen before the sanitizer is ready. UBSan found a `memset` of no bytes at a null pointer.

| | Commit | Result |
|---|---|---|
| TSan, the threaded parts | 3c4910e | 6 unit suites and 646 tests pass. It had missed [a race](what-checkpoints-cost.md#where-skew-goes), for no test had tiles large enough for threads; `test_threads.py` now has |
| ASan and UBSan: the unit suites, and the first 1,952 tests | b825d57 | 21 tests stopped at that `memset`, and nothing else was reported |
| The same: `promises`, `python`, `reductions`, `report`, `runtime` and `sparse` | 3c4910e | 506 tests pass |

So **the whole suite has not passed under ASan on one commit**, and `random` has not run under it in this series. It takes about 8 core-hours.

## The sanitizers, before 0.2.0
About 47,000 lines had been added since 3fed95f2, and none had run under a sanitizer.

**TSan found one race.** A worker shared its line to the submitter with the thread that runs its members, in the belief that it reads nothing while they run.
But rank 0 asks the submitter about a path whenever a member is about to read it. So two threads changed the same strings, which could have corrupted the heap while the submitter was away.
Four tests showed it. Each thread now has its own line (fdad92ff), and nine such tests ran five times each with no report. Those tests were not in `scripts/sanitize thread`, and now are. Without TSan no test shows the race.

**ASan and UBSan reported nothing in Tessel.** Their only two reports were of the division by zero in HDF5 that one test provokes.

Most tests ran at 37385a6d. Most of those added later, and `oracle`, ran at 08cec295 or 2e72c6bb. The machine was shared, at a load of up to 300, and to build in time most files were compiled with `-O1` or `-O0`.
Under TSan, most of the compiler's stages, which have no threads, were not instrumented. Kernels have ASan but not UBSan, and tests that name their own compiler, as many in `random` do, have plain kernels. ASan's check of the one-definition rule was off.

| Folder | Tests under ASan and UBSan | Failed | Under TSan | Failed |
|---|---|---|---|---|
| `files` | 1,305 | 7 | 335 | 0 |
| `random` | 1,193 of over 1,500 | 0 | | |
| `sparse` | 424 | 4 | | |
| `language` | 379 | 2 | 33 | 1 |
| `launch` | 370 | 3 | 70 | 0 |
| `compiler` | 370 | 12 | | |
| `faults` | 334 | 23 | 322 | 22 |
| `oracle` | 301 of 510 | 0 | | |
| `runtime` | 222 | 0 | 8 | 0 |
| `main_job` | 39 | 1 | | |
| `library`, `python`, `manual`, `examples`, `reductions`, `diagnostics`, `docs`, `report`, `editors` | 617 | 0 | | |

**Not run:** `at_scale`, `promises`, `model`, `nfs`, `install`, `test_miscompilation.py`, and the tests of `faults`, `runtime` and `main_job` with "simulat" in their names. So the whole suite has still not passed under ASan on one commit.

No failure was a wrong answer:

| ASan | TSan | Cause |
|---|---|---|
| 22 | 22 | The tests ran from a copy of the tree without `compile_commands.json`, which those that plant a bug need |
| 16 | 1 | Out of time: nine in the interpreter, six that start very many processes for HDF5, and two long computations. That they were only slow is inferred, since none was run again |
| 10 | | They expect vectors, which a sanitizer's kernels lack. They are now skipped there |
| 4 | | Three tests raced with their own jobs, and were changed in f7ef9c6a |

Of the unit suites, 20 of 23 passed under ASan, and five of six under TSan. The others (`dense`, `sparse` and `runtime`; `runtime`) ran out of time. Under ASan their late or unreached cases passed once the load had fallen to about 40.

**A sanitized command took 0.8 s to start.** Its file had 316 MB of data and 270 MB of relocations. Linked with `-no-pie` it takes 0.35 s (single runs, on the busy machine).

**Wrong guess:** that `nice` would give the builds their share. Linux groups processes by terminal session, and each command that a test starts has its own. So 34 compilers at nice -3 got three cores in all.
