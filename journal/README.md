# The journal

One file for each decision: the problem, the options with their numbers, and what failed. An entry says at its top if a later one overturned it.
Start with [where the main job stands](the-main-job.md).

## Round 1: build the whole system
| Entry | Outcome |
|---|---|
| [The language and its checker](language-and-checker.md) | A small checked tree, which the interpreter and the compiler share |
| [Testing the language](testing-the-language.md), also [with low thresholds](random-tests-with-low-thresholds.md) | Random programs hold the compiler to an interpreter |
| [Elementary functions](elementary-functions.md) | The same bits on every processor. *Partly overturned* |
| [Kernels and a plan](kernels-and-plan.md) | Generated loops, and a plan as data that a worker walks |
| [Tiles and layouts](tiles-and-layouts.md), [blocks and slabs](blocks-and-slabs.md) | Bits depend on the tile count alone |
| [Fusion](fusion.md) | Two passes and two rounds an iteration. *Overturned by pipelines* |
| [Window sums](window-sums.md) | A short sum over a window is written out as a stencil |
| [Rounds](rounds.md) | One fixed tree, and several ways up it |
| [Ordered](ordered-reductions.md) and [keyed](keyed-reductions.md) reductions | Index order on a grid; no flooded owner. *Partly overturned* |
| Sparse [formats](sparse-formats.md), [placement](sparse-placement.md), [planning](sparse-planning.md), [exchange](sparse-exchange.md) and [queries](sparse-queries.md) | Counts choose the storage, never timings. *The kernels, the exchange and the rules for what is sparse are overturned* |
| [Array files](array-files.md) | No process holds a whole array |
| [The transport](transport.md) | Our own shared memory. *UCX no longer carries TCP* |
| [Starting jobs](starting-jobs.md), [wire-up](wire-up.md) | The submitter may die, and no machine hears about every other |
| [The recovery protocol](recovery-protocol.md) | Safety rests on the machines' own records. *etcd has since gone* |
| [Errors and snapshots](errors-and-snapshots.md) | One error, always the same, at no cost in rounds |
| [Checkpoint speed](checkpoint-speed.md), [the disk](the-disk.md) | What promise 3 must cost. *Partly overturned by fewer bytes a save* |
| [Lending cores](lending-cores.md) | Built, and removed |
| [The wave example](wave.md), [other programs](programs-unlike-the-main-job.md), [a new user's trial](a-new-users-trial.md) | What passes written for one program had missed |
| [Separate machines](separate-machines.md), [checking the promises](checking-the-promises.md) | What simulated machines and the authors' own tests had hidden |

## Round 2, first: no silent wrong answer
| Entry | Outcome |
|---|---|
| [What is saved, and when](what-is-saved-and-when.md) | All live state whatever the call graph; every loop; also by the clock |
| [Rewritten files](rewritten-files.md) | A job may replace its own inputs, and still recovers exactly. Replaced by writing once |
| [Failure domains](failure-domains.md) | The second copy lies far away, and late holders lose no checkpoint |
| [The end of a job](the-end-of-a-job.md) | The machines agree that it is over before the user is told |
| [Machines that come back](newcomers.md) | A new epoch begins for them, but only if that makes the job safer |
| [One supervisor](one-supervisor.md) | Nodes and local runs watch workers with the same code, and Asio does the TLS |
| [Strangers at the port](strangers-at-the-port.md) | TCP on our own authenticated sockets |
| [Storage and meaning](storage-and-meaning.md) | Only the word `sparse` changes zero times NaN |
| [NumPy's rules](numpy-rules.md), [NaN and wide totals](nan-and-wide-totals.md) | `/` gives a float, NaN spreads, and totals are 64 bits wide |
| [An oracle in NumPy](numpy-oracle.md) | Random programs are checked by something that shares no code with us |

## Then: general mechanisms
| Entry | Outcome |
|---|---|
| [Loops that carry a dependence](private-loops.md) | One kernel for the whole nest; fast sweeping goes from 1,300 times its twin to 1.1 to 1.6 |
| [A loop IR](loop-ir.md) | Passes over instructions, in place of strings |
| [Straight code](straight-code.md) | Branches removed in the loop IR, interiors without border tests, and equivalent spellings |
| [Twenty new programs](twenty-new-programs.md) | When first run they took over twice as long as their OpenMP twins; ten causes, ranked |
| [Pipelines](pipelines.md) | Any number of stages in a sweep, so `grid` takes one pass and one round |
| [Tables](tables.md) | Code that runs for each element may loop and read arrays |
| [Reductions in the loop](reductions-in-the-loop.md) | A user's reduction is compiled into the loop that feeds it |
| [Warnings](warnings.md) | `explain` prices what the compiler left, in place of matching spellings |
| [Twelve programs on fields](fields.md) | Five were slow, from four general causes: flags, slices, conditional calls and conversions |
| [Short rows and long shifts](short-rows-and-long-shifts.md) | Ghosts sized at launch, rows run as one, and fusion measured on every program |
| [Reductions inside reductions](reductions-inside-reductions.md) | Short lines go side by side; nested and neighbouring reductions share a pass; one table for many keys |
| [Twenty more programs](twenty-more-programs.md) | Written from the manual alone, they took 1.5 times as long as C++ at first, and none was wrong |
| [Subnormals](subnormals.md), [Fourier transforms](fft.md) | A declared mode that flushes; an FFT with the same bits everywhere |
| [One scatter plan](one-scatter-plan.md) | One way to move elements by index, which knows about machines |
| [One-off routing](one-off-routing.md) | Keyed reductions, scans, look-ups and boxes for many workers joined it; four ways to run a sparse statement stay |
| [What a statement may cost](what-stays-sparse.md) | A third of 70 small programs went dense or sent too much, and most no longer do |
| [No table of tiles](no-table-of-tiles.md) | A layout is a rule with a cached top, and all workers fit it together |
| [Graph partitioners](graph-partitioners.md) | Neither METIS nor Scotch: the gain needs renumbered vectors, which layouts cannot express |
| [Generated sparse kernels](generated-sparse-kernels.md) | One loop nest for any types, reduction or mask |
| [The fused normal product](fused-normal-product.md) | A row there and back in one kernel, and its sums sent at once |
| [Fewer bytes a save](fewer-bytes-a-save.md) | Only what changed, where least is live, as a distance from a guess |
| [Without etcd](without-etcd.md), [spares and saves](spares-and-saves.md) | A fixed order of succession; no save waits for a spare |
| [Stragglers](stragglers.md) | Gauges against the median machine, and a swap when it has paid |
| [What checkpoints cost](what-checkpoints-cost.md) | Mostly the second machine, not the saves. Scatters pack past the caches, and smooth fields shrink fourfold |
| [Outputs in pieces](outputs-in-pieces.md) | A result may stay on the machines |
| [One allocator](one-allocator.md) | Dense arrays, sparse vectors and arriving checkpoints share one list of huge pages |

## Last: other people's code
| Entry | Outcome |
|---|---|
| [Calling out](calling-out.md), [the resident job](resident-job.md) | A Fortran tracer inside a job; a job inside Python, C or Fortran |
| [Solvers](solvers.md) | LSMR, GMRES, L-BFGS and preconditioners, all in Tessel |
| [Old systems](old-systems.md) | A wheel and a tarball that start on an older glibc |
| [Libraries](libraries.md) | `asio::ssl`, Highway, FFTW and pocketfft were built with; only the first is used |
| [The size of the source](the-size-of-the-source.md) | It was not to grow, and grew by over a quarter. The design's counts, and a newcomer's trial |

## The last round: fix what is broken
| Entry | Outcome |
|---|---|
| [The bugs, by cause](bugs/README.md) | One file for each, and why the old tests missed each kind |
| [What the fixes cost](what-the-fixes-cost.md) | The main job takes 0.76 of MPI's time, up from 0.71, and somewhat more since |
| [Trying it as another user](trying-it-as-another-user.md) | Each security fix, tried again with other cases: four holes, now closed |

## Growth: the main job
| Entry | Outcome |
|---|---|
| [The kernels against the hardware](main-job-roofline.md) | They run at the speed of memory. Where `skew`'s regression was, and why the example keeps two loops |
| [Blocks sized by their nonzeros](fine-blocks.md) | Why one reading of `A` gained nothing until blocks were small; taking blocks from late workers |
| [Trading cores](trading-cores.md) | Matching heavy tiles to fast processors gained 3% at most, and was not kept |
| [What a hidden save costs](what-a-hidden-save-costs.md) | The largest tile's snapshot is most of it; six small changes were kept, and twelve were not |
| [The yardstick's earlier figures](earlier-rivals.md) | Earlier builds, the former MPI solver and PETSc |
| [The everyday programs up to 0.1.0](everyday-programs-at-0.1.0.md) | Each of 89 programs beside its twin |
| [Putting an update off](deferred-updates.md) | `m` is touched in every second sweep, and its log comes a trip late: 0.90 on `grid` |
| [What crosses between machines](crossings.md) | Bundles, lanes, scatters that advance in any wait, and cheaper moves. One crossing a round was not reached |
| [An iteration across many machines](across-machines.md) | Fewer steps for a long round, and halos in instalments or joined. Half of MPI's time on 64, the full size on 96; weak scaling missed |
| [When other programs take the cores](giving-way.md) | A machine's workers come unpinned and sleep early, together: 0.2 of MPI's time |
| [Rival epochs](rival-epochs.md) | An old disk can begin one. It waits for machines within reach, and leaps in number |
| [When to save](pacing-saves.md) | By a save's measured length and work, and by the time between failures |
| [The steps of a save](the-steps-of-a-save.md) | A trace, six variants and five predictors; none gained |
| [Two saves under way](two-saves-under-way.md) | No gain: a small save costs the workers their cores, and not a wait |
| [Related arrays](related-arrays.md) | A stencil between saved arrays is fitted, and one of them is stored as differences: a sixth fewer bytes |
| [Laying out again](laying-out-again.md) | A matrix that the program builds may move the grid, if counts say that it pays |
| [Balance at real size](balance-at-real-size.md) | Cuts are fitted wherever the work is uneven; the busiest tile's bytes still miss |
| [Moving nonzeros once](moving-nonzeros-once.md) | Placing a matrix peaks at 2.1 times its file, for 3.5 |
| [Scaling at 0.1.0](scaling-at-0.1.0.md) | The runs behind the earlier page on scaling |
| [Recovering only what was lost](recovery-in-proportion.md) | Copies are adopted where they lie; a recovery needs no more memory or scratch than the job |
| [Keeping operators and inputs](kept-operators.md) | As pieces that any copy may lack, so the protocol is unchanged |
| [What is left of a recovery](what-is-left-of-a-recovery.md) | Guarded parts follow in the background; survivors are not kept alive; spares are measured beforehand |
| [A job that nobody watches](unattended-jobs.md) | Mended scratch, notice by SIGTERM, more signs of a bad machine, and a linear start |

## Growth: files and stored jobs
| Entry | Outcome |
|---|---|
| [Write once, then publish](write-once.md) | No worker touches a user's file |
| [File servers](file-servers.md) | What one machine may read of another's writes on NFS and Lustre |
| [Folders](folders.md) | A list is a recipe, and what a job has seen is one of its inputs |
| [Input formats](input-formats.md) | Contents tell the format. NetCDF-3 and tables are read by our own code |
| [An input is what was read from it](inputs-by-what-was-read.md) | Datasets and members, not files; a recovery checks only what it reads again |
| [Sharing nothing](sharing-nothing.md) | Inputs are lent by range; outputs are streamed, and pieces written, by the workers that hold them |
| [Format numbers and build ids](format-numbers-and-build-ids.md) | A build is its sources; one number for all that is stored |

## Growth: the compiler
| Entry | Outcome |
|---|---|
| [A verifier that sees guards](guards.md) | Marks on what can fail; errors only at the indices that are visited |
| [Users' reductions in four forms](four-forms.md) | Strips, sifting across columns, runs of keys and shared passes, against MPI twins |
| [Strips, components and shortcuts](strips-and-components.md) | Keyed steps strip by strip, an array for each component, periodic borders, and cliffs found by one-liners |
| [Merges, masks and arrays that fill up](measured-density.md) | One k-way merge; copies of the wanted rows; counted nonzeros. Tall products gained little |
| [Layouts that suit the work](layouts-for-the-work.md) | A mesh is renumbered around its loop; a spectrum stays transposed; coarse levels lie on few tiles |
| [A quick edit](quick-edit.md) | Kernels are built once each, and cached in units |
| [Calls from outside](outside-calls.md) | The checker binds them, and says which defaults cannot be copied |
| [Closures, and arrays in tuples](closures-and-groups.md) | The checker resolves both; a stacked LSQR has 8 passes in place of 12 |
| [Members that run side by side](each.md) | The body of an `each` is a job of one tile on a second thread; contributions are applied in order |

## Growth: a job's life
| Entry | Outcome |
|---|---|
| [Exporting a checkpoint](exporting-a-checkpoint.md) | The job's own build compiles an epilogue that catches up; nodes freeze their shares |
| [Keeping the build](keeping-the-build.md) | One copy for each user and build; a newer command hands over to it |
| [A moved project](a-moved-project.md) | Nothing stored is rewritten; each reader translates the paths |
| [Tunables](tunables.md) | A change is placed beyond every known line and write, and begins an epoch |
| [Finding bad values](finding-bad-values.md) | `--trap-nan` and `print` for each element are reductions before the statement |
| [One ledger of facts](ledger.md) | Numbered runs, facts in file names, and a keeper under the simulator |
| [Restart points](restart-points.md) | One folder holds all that a job on one machine needs to go on; it is never called saved |
