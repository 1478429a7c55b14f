# The journal

One file for each design decision: the problem, the options with their numbers, the choice, and what failed. An entry describes Tessel as it was then, and says at its top if a later one overturned it.
Within a subject below, later entries generally follow earlier ones.

To see the shape of the whole design, read [kernels and a plan](kernels-and-plan.md), [tiles and layouts](tiles-and-layouts.md), [the recovery protocol](recovery-protocol.md), [write once, then publish](write-once.md)
and [where the main job stands](the-main-job.md).

The entries use [the architecture's words](../ARCHITECTURE.md#words), and three more. The **main job** is `examples/tomography.tsl`. Its **shapes**, `grid`, `rays`, `latency` and `skew`, are [four surveys](../bench/yardstick/README.md) that it is timed on.
A program's **twin** is the same computation in C++ or MPI, written for comparison. The testers, reviewers, newcomers and new users in these entries were all language models.

## The language and its library
| Entry | Outcome |
|---|---|
| [The language and its checker](language-and-checker.md) | A small checked tree, which the interpreter and the compiler share |
| [NumPy's rules](numpy-rules.md), [NaN and wide totals](nan-and-wide-totals.md) | `/` gives a float, NaN spreads, and totals are 64 bits wide |
| [Storage and meaning](storage-and-meaning.md) | Only the word `sparse` changes zero times NaN |
| [Tables](tables.md) | Code that runs for each element may loop and read arrays |
| [Closures, and arrays in tuples](closures-and-groups.md) | The checker resolves both; a stacked LSQR has 8 passes in place of 12 |
| [Members that run side by side](each.md) | The body of an `each` runs as a small job of its own, and the members' totals are applied in order |
| [Elementary functions](elementary-functions.md) | The same bits on every processor. *Partly overturned* |
| [Subnormals](subnormals.md) | A program may declare that they are flushed to zero |
| [Fourier transforms](fft.md) | An FFT of our own, with the same bits everywhere |
| [Solvers](solvers.md) | LSMR, GMRES, L-BFGS and preconditioners, all in Tessel |
| [A solver for the main job](a-solver-for-the-main-job.md) | `cgls` offers the example's one-pass recurrence to any program |
| [Finding bad values](finding-bad-values.md) | `--trap-nan` and `print` for each element are reductions before the statement |
| [What a record means](what-a-record-means.md) | Each rule for tuples and records has one place, and what could mean two things is refused |
| [One field, or all](one-field-or-all.md) | One rule refuses what could be meant for either, and replaces the code that followed an index through calls |
| [Names and fields, once](names-and-fields-once.md) | Names are resolved to ids once. A formula is typed once, and then expanded for each field |
| [Derivatives](derivatives.md) | `adjoint` and `with_gradient` turn a checked tree into another; about 1.1 times the hand-written time |
| [Catalogues](catalogues.md) | Names and times are records of integers, and sorting is a sample sort in the runtime; about twice pandas' time |
| [Larger small matrices](larger-small-matrices.md) | Cholesky in panels, and reflections for eigenvalues. Also a preconditioner for `lbfgs` |
| [Seeing inside an `each`](seeing-inside-an-each.md) | Members' lines in the profile and in the status. Also names through a solver, and `dot` of a bare key |

## The compiler
| Entry | Outcome |
|---|---|
| [Kernels and a plan](kernels-and-plan.md) | Generated loops, and a plan as data that a worker walks |
| [Fusion](fusion.md) | Two passes and two rounds an iteration. *Overturned by pipelines* |
| [Pipelines](pipelines.md) | Any number of stages in a sweep, so `grid` takes one pass and one round |
| [Putting an update off](deferred-updates.md) | The model is updated only in every second pass, and its figures are logged one trip late. `grid` takes 0.90 of its former time |
| [Windows and replays](replay.md) | A temporary between stages stays in a ring of planes (0.41 to 0.72), and a trip may leave its stores to the next (0.95 on `grid`) |
| [One loop for a pipeline's stages](fused-stages.md) | 0.94 on one process, which still loses to MPI, and nothing at 32 |
| [A copy of the matrix that holds its weights](weighted-copies.md) | A steady `w` in `A * w * u` no longer travels; the textbook form still misses its target |
| [The textbook's three passes, and one process](the-textbooks-three-passes.md) | They run at the speed of memory, and no other order gained over 4% in a model. Both still miss their targets |
| [Window sums](window-sums.md) | A short sum over a window is written out as a stencil |
| [A loop IR](loop-ir.md) | Loops are optimised as instructions, where they had been pasted together as strings |
| [Remembered rows, and four cliffs](remembered-rows.md) | Long calls that ignore an index, loops over rows, ragged rows, and look-ups in large tables |
| [Fetching only the rows that are read](fetching-only-the-rows-read.md) | A look-up in a table that changes sends 7 MB in place of 13 GB |
| [One sweep for any table](one-sweep-for-any-table.md) | The runtime chooses between a machine's shared copy and a search, so a look-up has no versions |
| [Straight code](straight-code.md) | Branches removed in the loop IR, interiors without border tests, and equivalent spellings |
| [Computing a nest's dependences](computed-dependences.md) | Tables are filled on all the tiles, in any direction; stores to an index's own rows; rays go to their tables |
| [Recompiling after an edit](recompiling-after-an-edit.md) | A new `print` compiles 7 kernels in place of 479 |
| [Loops that carry a dependence](private-loops.md) | One kernel for the whole nest. Fast sweeping goes from 1,300 times the time of C++ to between 1.1 and 1.6 |
| [Short rows and long shifts](short-rows-and-long-shifts.md) | Halos are sized at launch, short rows run as one long one, and fusion is measured on every program |
| [Strips, components and shortcuts](strips-and-components.md) | Faster keyed steps, short dimensions and periodic borders, and the slow cases that one-line programs found |
| [A verifier that sees guards](guards.md) | The verifier checks that no pass moves code that can fail out of its `if`. Errors are reported only at the indices that are visited |
| [Warnings](warnings.md) | `explain` prices what the compiler left, in place of matching spellings |
| [A quick edit](quick-edit.md) | Kernels are built once each, and cached in units |
| [A tree of loops](a-tree-of-loops.md) | How scans, lines, look-ups and recurrences could fuse. *A design; later entries say what was built* |
| [One loop over bands](bands.md) | Scans, lines and stores share an outer loop, and temporaries shrink to a band. Short rows and scans get whole vectors |
| [Keys and members in the loop](keys-and-members-in-the-loop.md) | Reductions along the same lines share a kernel, and a step by key joins its producer. Small trips were slow for their messages. Counts travel in 32 bits |

## Reductions
| Entry | Outcome |
|---|---|
| [Rounds](rounds.md) | All-reduces combine along one fixed tree over the tiles, so the route of their messages changes no bit |
| [Ordered](ordered-reductions.md) and [keyed](keyed-reductions.md) reductions | How a grid that is cut in several dimensions keeps index order, and how a common key overloads no process. *Partly overturned* |
| [Reductions in the loop](reductions-in-the-loop.md) | A user's reduction is compiled into the loop that feeds it |
| [Reductions inside reductions](reductions-inside-reductions.md) | Short lines go side by side; nested and neighbouring reductions share a pass; one table for many keys |
| [Users' reductions in four forms](four-forms.md) | Whole, by rows, by columns and by key, each timed against MPI |
| [Kept states](kept-states.md) | A reduction's state is a record that the checker makes; 0.5 to 2.4 times a twin, against a target of 1.2. Trips that are put off spare the traffic. Also `gradient_test` |
| [Laws by default](laws-by-default.md) | Made-up elements raise a suspicion, and the job's own decide; what planted faults showed |

## Sparse arrays
| Entry | Outcome |
|---|---|
| Sparse [formats](sparse-formats.md), [placement](sparse-placement.md), [planning](sparse-planning.md), [exchange](sparse-exchange.md) and [queries](sparse-queries.md) | Counts choose the storage, never timings. *The kernels, the exchange and the rules for what is sparse are overturned* |
| [Crowded owners](crowded-owners.md) | A side is cut by its slots, and a crowded owner gets deputies: 2 to 5 times the mean, for 16 |
| [Generated sparse kernels](generated-sparse-kernels.md) | One loop nest for any types, reduction or mask |
| [The fused normal product](fused-normal-product.md) | One kernel uses each row for both `A` and its transpose, and the sums are sent at once |
| [Blocks sized by their nonzeros](fine-blocks.md) | Reading `A` once gained nothing until the blocks were small. Also, taking blocks from late workers |
| [Early workers take chunks from late ones](stealing-chunks.md) | *Built, and not kept.* Stealing gains 4% on `rays`, and making it possible costs 24%. A copy of the slots costs 11%. Also, a design for one meeting an iteration |
| [What a statement may cost](what-stays-sparse.md) | A third of 70 small programs went dense or sent too much, and most no longer do |
| [Merges, masks and arrays that fill up](measured-density.md) | Sums of shifted sparse arrays are one merge, a mask skips a matrix's rows, and an array that fills up becomes dense. Products with many vectors gained little |
| [Moving nonzeros once](moving-nonzeros-once.md) | Placing a matrix takes 2.1 times its file in memory, where it took 3.5 |
| [Graph partitioners](graph-partitioners.md) | Neither METIS nor Scotch: the gain needs renumbered vectors, which layouts cannot express |
| [What copying and waiting cost](one-copy-for-a-machine.md) | All copying of slots is a sixth of an iteration, and one meeting would gain 6% at most. A shared board and loops of four gain 2 to 4% each; pricing slots on `skew` lost. Why threads are slow |
| [A halo beside the round](halos-beside-rounds.md) | A seam waits only for the sides that it reads, and long fields go ahead: 0.90 to 0.95 on `latency`. Faces read in place lost |
| [Streaming the matrix](streaming-the-matrix.md) | A timeline of `skew`. Keeping its nonzeros out of the third cache takes 0.96 to 0.97; a histogram whose table was thin is sorted next time |
| [Pairs of neighbours](pairs-of-neighbours.md) | Two nonzeros share an index and a load: 0.93 of the kernel of `rays`. What stands in the way on `skew` |
| [Refining clusters](refining-clusters.md) | A fifth fewer slots, and equal work, take `rays` to 0.89 of its time |
| [Lodging heavy lines](lodging-heavy-lines.md) | At 64,000 tiles the busiest sends 2.9 times the mean, and not 12 |

## Sharing arrays among processes
| Entry | Outcome |
|---|---|
| [Tiles and layouts](tiles-and-layouts.md), [blocks and slabs](blocks-and-slabs.md) | Bits depend on the tile count alone |
| [No table of tiles](no-table-of-tiles.md) | No worker lists all the tiles. A layout is a rule, which the workers fit together |
| [Laying out again](laying-out-again.md) | A matrix that the program builds may move the grid, if counts say that it pays |
| [Balance at real size](balance-at-real-size.md) | Cuts are fitted wherever the work is uneven; the busiest tile's bytes still miss |
| [Layouts that suit the work](layouts-for-the-work.md) | A mesh is renumbered around its loop; a spectrum stays transposed; coarse levels lie on few tiles |
| [One allocator](one-allocator.md) | Dense arrays, sparse vectors and arriving checkpoints share one list of huge pages |
| [What workers keep](what-workers-keep.md) | All that is kept has a complete key, and `TESSEL_FORGET` tests that |

## Messages and cores
| Entry | Outcome |
|---|---|
| [The transport](transport.md) | Our own shared memory. *UCX no longer carries TCP* |
| [One scatter plan](one-scatter-plan.md) | One way to move elements by index, which knows about machines |
| [One-off routing](one-off-routing.md) | Keyed reductions, scans and look-ups now use that plan too. Four ways to run a sparse statement remain |
| [What crosses between machines](crossings.md) | Fewer and cheaper messages between two machines. The aim of one hop between them for each round was missed |
| [An iteration across many machines](across-machines.md) | Fewer steps for a long round, and halos in instalments or joined. Half of MPI's time on 64, the full size on 96; weak scaling missed |
| [Faces that leave while the sweep runs](faces-that-leave-early.md) | 71% of a halo at 64,000 tiles, for 40%. By itself that gains 1 to 2% in the model |
| [Lending cores](lending-cores.md) | Built, and removed |
| [Trading cores](trading-cores.md) | Matching heavy tiles to fast processors gained 3% at most, and was not kept |
| [When other programs take the cores](giving-way.md) | A machine's workers come unpinned and sleep early, together: 0.2 of MPI's time |

## Saving checkpoints
| Entry | Outcome |
|---|---|
| [What is saved, and when](what-is-saved-and-when.md) | A save holds all that is live, inside any calls. Every loop is saved, also by the clock |
| [Saving a trip that a change may take again](shortcuts.md) | One checkpoint holds two states, and stands for the earlier |
| [Saving inside long iterations](long-iterations.md) | An iteration is split by reckoned work, where little is live. No clock decides |
| [Errors and snapshots](errors-and-snapshots.md) | One error, always the same, at no cost in rounds |
| [Checkpoint speed](checkpoint-speed.md), [the disk](the-disk.md) | What promise 3 must cost. *Partly overturned by fewer bytes a save* |
| [Fewer bytes a save](fewer-bytes-a-save.md) | Save only what changed, at the point where least is live, as its difference from a prediction |
| [What checkpoints cost](what-checkpoints-cost.md) | Mostly the second machine, not the saves. Scatters pack past the caches, and smooth fields shrink fourfold |
| [What a hidden save costs](what-a-hidden-save-costs.md) | The largest tile's snapshot is most of it; six small changes were kept, and twelve were not |
| [When to save](pacing-saves.md) | By a save's measured length and work, and by the time between failures |
| [What a save still costs](the-floor-of-a-save.md) | An empty save costs two thirds of a small one, and the bytes are within a seventh of their floor |
| [Saves without a record](saves-without-a-record.md) | It spared a tenth of a small job, but could take a damaged save for an unfinished one, so it was taken out |
| [The large save](the-large-save.md) | Why no placing of equal saves beats the bound, and what the disk does beside the workers. Alternating intervals and prefix codes gain 5% in the model |
| [A stand-in for a slow disk](a-stand-in-for-a-slow-disk.md) | A spare takes half of its load, without a restart |
| [The steps of a save](the-steps-of-a-save.md) | A trace, six variants and five predictors; none gained |
| [Two saves under way](two-saves-under-way.md) | No gain: a small save costs the workers their cores, and not a wait |
| [Related arrays](related-arrays.md) | A stencil between saved arrays is fitted, and one of them is stored as differences: a sixth fewer bytes |
| [Saves on 2,000 disks](disks-off-the-critical-path.md) | A disk of half the speed is swapped out, and the archive is written from memory. Few bytes are left to spare |
| [Restart points](restart-points.md) | One folder holds all that a job on one machine needs to go on; it is never called saved |
| [Interim saves](interim-saves.md) | A checkpoint is named by an iteration and a count of saves after it, so members lose at most 50 trips |

## Recovering from failures
| Entry | Outcome |
|---|---|
| [The recovery protocol](recovery-protocol.md) | Safety rests on the machines' own records. *etcd has since gone* |
| [One design for the control plane](control-plane.md) | Routine messages go by the tree, alarms go straight, and nothing but epochs and majorities bears on safety |
| [Starting thousands of machines](starting-thousands.md) | A pre-shared key, a quicker curve and fewer first heartbeats cut the coordinator's work to about a third. The curve gave most of it. Ushers then took the handshakes away |
| [Heartbeats and promises by the tree](relays.md) | A layer below the protocol numbers and bundles them, so a takeover needs no handshake with each machine |
| [Survivors keep their tiles](survivors-keep-their-tiles.md) | A loss usually changes one seat, and a survivor makes half the syncs |
| [Without etcd](without-etcd.md), [spares and saves](spares-and-saves.md) | A lost coordinator is replaced in a fixed order, and no save waits for a spare |
| [Failure domains](failure-domains.md) | The second copy lies far away, and late holders lose no checkpoint |
| [Machines that come back](newcomers.md) | The workers restart for them, but only if that makes the job safer |
| [Rival epochs](rival-epochs.md) | A machine with an old disk could start a second set of workers. Its vote now waits for the machines within reach |
| [The end of a job](the-end-of-a-job.md) | The machines agree that it is over before the user is told |
| [Recovering only what was lost](recovery-in-proportion.md) | Copies are adopted where they lie; a recovery needs no more memory or scratch than the job |
| [Checking data in memory](checking-memory.md) | Every save checks what was read since the last, and an array is checked before it is rebuilt |
| [Keeping operators and inputs](kept-operators.md) | They are optional parts of a checkpoint, which either copy may lack, so the protocol is unchanged |
| [Survivors keep their processes](survivors-keep-their-processes.md) | Workers unwind and stand by, with their operators and connections. The gain in time came from the newcomer |
| [What is left of a recovery](what-is-left-of-a-recovery.md) | Optional parts are fetched in the background, and spares' room is measured beforehand. |
| [Stragglers](stragglers.md) | Each machine is compared with the median one, and is swapped once it has cost as much as a restart. *Accounts have since replaced its rule* |
| [What a loss stands for](what-a-loss-stands-for.md) | Earlier pings, saves that are nearly free, libraries checked as they are mapped, and fewer calls and syncs |
| [The table of failures](the-table-of-failures.md) | Pings that fell into step with the iterations, and the speed that is kept after each kind of failure |
| [Sick machines](sick-machines.md) | One account of what each machine has cost decides who works. Two must agree on a silence, and a lost mount is waited for |
| [A job that nobody watches](unattended-jobs.md) | Emptied scratch is repaired, SIGTERM saves first, more kinds of bad machine are noticed, and starting costs in proportion to the machines |

## Starting, steering and storing a job
| Entry | Outcome |
|---|---|
| [Starting jobs](starting-jobs.md), [wire-up](wire-up.md) | The submitter may die, and no machine hears about every other |
| [A quicker start](a-quicker-start.md) | Where the 19 ms of an empty command went; hwloc is gone |
| [One supervisor](one-supervisor.md) | Nodes and local runs watch workers with the same code, and Asio does the TLS |
| [One ledger of facts](ledger.md) | A job's directory is a set of facts that never change, and the simulator runs the code that keeps it |
| [Tunables](tunables.md) | A change takes effect after every line and file that is already known, and restarts the workers |
| [Exporting a checkpoint](exporting-a-checkpoint.md) | The job's own build compiles extra steps, which make the updates that the compiler had put off |
| [Format numbers and build ids](format-numbers-and-build-ids.md) | A build is known by a hash of its sources, and one number gives the format of all that is stored |
| [Keeping the build](keeping-the-build.md) | One copy for each user and build; a newer command hands over to it |
| [A moved project](a-moved-project.md) | Nothing stored is rewritten; each reader translates the paths |
| [One history](one-history.md) | A change follows all that was shown or published, and one machine shares the keeper's rules |
| [A job only moves forward](only-forward.md) | Refusals took the place of running from the start and of taking files back. One machine and many now give the same |
| [Testing one machine against two](one-machine-against-two.md) | Both get the same random commands, and are made to save at the same iterations |
| [Where the promises end](where-the-promises-end.md) | Each place where the manual of 0.2.0 promised less than the brief: its fix, or why it stays |

## Files
| Entry | Outcome |
|---|---|
| [Array files](array-files.md) | No process holds a whole array |
| [Input formats](input-formats.md) | Contents tell the format. NetCDF-3 and tables are read by our own code |
| [Public files](public-files.md) | The readers against their libraries, in values and in speed. Measuring a `?` decodes nothing |
| [Folders](folders.md) | A list of files is stored as the way to make it. What a job has seen of a folder counts as one of its inputs |
| [A job's own results](own-results.md) | 0.3.0 hid them from a run from the start. The next entry replaces that |
| [`glob` lists only inputs](glob-lists-only-inputs.md) | A program never writes where its `glob` looks, so nothing needs hiding |
| [Rewritten files](rewritten-files.md) | A job may replace its own inputs, and still recovers exactly. *Overturned by writing once* |
| [Write once, then publish](write-once.md) | No worker touches a user's file |
| [An input is what was read from it](inputs-by-what-was-read.md) | Only the dataset that was read must stay the same, not its whole file. A recovery checks only what it reads again |
| [File servers](file-servers.md) | What one machine may read of another's writes on NFS and Lustre |
| [Outputs in pieces](outputs-in-pieces.md) | A result may stay on the machines |
| [Sharing nothing](sharing-nothing.md) | The submitter sends each worker the bytes that it reads, and workers send or write their own parts of an output |
| [Tables, line by line](tables-line-by-line.md) | Every line gets a role, and one with two readings is refused |
| [Fewer guesses about files](fewer-guesses-about-files.md) | A binding names no dataset; an empty line or `1.250` in doubt is refused; a new NetCDF variable's dimensions are foreseen |
| [What a write keeps](what-a-write-keeps.md) | All else in its file, or it is refused |
| [One table of writes](one-table-of-writes.md) | One rule for reading back, in the job, its members and the interpreter |
| [Fresh names](fresh-names.md) | Every step of a path is looked up on the file server |

## Other code, installing and security
| Entry | Outcome |
|---|---|
| [Calling out](calling-out.md), [the resident job](resident-job.md) | A Fortran tracer inside a job; a job inside Python, C or Fortran |
| [Calls from outside](outside-calls.md) | The checker treats a call from Python like any other, and says which defaults need a call compiled for them |
| [Libraries](libraries.md) | `asio::ssl`, Highway, FFTW and pocketfft were built with; only the first is used |
| [Old systems](old-systems.md) | A wheel and a tarball that start on an older glibc |
| [Strangers at the port](strangers-at-the-port.md) | TCP on our own authenticated sockets |
| [Trying it as another user](trying-it-as-another-user.md) | Each security fix, tried again with other cases: four holes, now closed |

## Measuring speed
| Entry | Outcome |
|---|---|
| [Where the main job stands](the-main-job.md) | Its time over MPI's at each stage of the project, and where that time goes |
| [The main job after 0.3.0](the-main-job-after-0.3.0.md) | No faster: 0.80 of MPI's time against 0.74, and worse on `latency` and `skew` |
| [The main job with replay](the-main-job-with-replay.md) | 0.74 of MPI's time, as 0.3.0 has, and 1.78 of the twins' for twenty-one programs. Both miss their targets |
| [The main job in three spellings](the-main-job-in-three-spellings.md) | 0.68 of MPI's time, within 0.3.0's range; 0.78 through `cgls`. The textbook's form on `grid`, and one process, still lose to MPI |
| [The main job at 0.4.0](the-main-job-at-0.4.0.md) | Whole runs take 0.68 of MPI's time, against 0.76 for 0.3.0 and a target of 0.62. Three shapes gained; `skew`, the worst at 0.72, did not measurably |
| [The kernels against the hardware](main-job-roofline.md) | They run at the speed of memory. Where `skew`'s regression was, and why the example keeps two loops |
| [What the fixes cost](what-the-fixes-cost.md) | The fixes before release 0.1.0 slowed the main job from 0.71 of MPI's time to 0.76, and later somewhat more |
| [The yardstick's earlier figures](earlier-rivals.md) | Earlier builds, the former MPI solver and PETSc |
| [The wave example](wave.md), [other programs](programs-unlike-the-main-job.md), [a new user's trial](a-new-users-trial.md) | What passes written for one program had missed |
| [Twelve programs on fields](fields.md) | Five were slow, from four general causes: flags, slices, conditional calls and conversions |
| [Twenty more programs](twenty-more-programs.md) | Written from the manual alone, they took 1.5 times as long as C++ at first, and none was wrong |
| [The everyday programs up to 0.1.0](everyday-programs-at-0.1.0.md) | Each of 89 programs beside its twin |
| [Twenty new programs](twenty-new-programs.md) | When first run they took over twice as long as their OpenMP twins; ten causes, ranked |
| [Twelve fresh programs](twelve-fresh-programs.md) | When first run they took 3.5 times as long as their OpenMP twins, mostly in look-ups and sorts |
| [The programs after one sweep](programs-after-one-sweep.md) | 1.63 of the twins' time for twenty-one programs, and 2.01 for the twelve studies. Both miss their targets |
| [Twelve more programs](twelve-more-programs.md) | When first run they took 2.76 times as long as their OpenMP twins, and the worst 11. The target was 1.4 and 3 |
| [A finder of cliffs](the-cliff-finder.md) | Random chains of tasks with generated twins; all sixteen are flagged by counts |
| [Combinations at 0.3.0](combinations-at-0.3.0.md) | Twenty-one programs and twenty summaries beside their twins, before loops were in the IR |
| [Other figures at 0.2.0](figures-at-0.2.0.md) | Reductions, the parts of an inversion, and ten untuned programs, against their twins |
| [Separate machines](separate-machines.md) | What simulated machines had hidden |
| [Scaling at 0.1.0](scaling-at-0.1.0.md) | The runs behind the earlier page on scaling |
| [A model of the whole command](the-whole-command.md) | Counts and a replay put 0.3.0 at four minutes on 2,000 machines, most of it in opening files. It is now 65 s, and the disk decides. On 96 virtual machines it was too pessimistic |
| [The file system at 64,000 workers](one-client-a-machine.md) | 117 requests for each worker became none; each byte is read once, and hashed as it is read or written |
| [The fastest network](the-fastest-network.md) | Nodes prove a faster network before the coordinator moves the data to it |
| [What real sites set](real-sites.md) | `ulimit`, control groups, and Slurm's inherited and hidden settings |
| [What the fixes since 0.2.0 cost](cost-of-fixes-since-0.2.0.md) | Short runs of two shapes only |

## Testing, bugs and the source
| Entry | Outcome |
|---|---|
| [Testing the language](testing-the-language.md), also [with low thresholds](random-tests-with-low-thresholds.md) | Random programs hold the compiler to an interpreter |
| [An oracle in NumPy](numpy-oracle.md) | Random programs are checked by something that shares no code with us |
| [Checking the promises](checking-the-promises.md) | A check that was written from the documents alone, and what it found that the protocol's own tests had missed |
| [Checking the promises after 0.3.0](checking-the-promises-after-0.3.0.md) | Reading found two wrong answers, and random faults one loss. After their fixes, 124 fresh seeds gave no wrong result |
| [Checking the promises once workers survive](checking-the-survivors.md) | Random faults gave no wrong result. Reading found that shortcuts could lose over 50 iterations, and barred a mended input |
| [Checking the promises once saves go without a record](checking-saves-without-a-record.md) | Torn saves, stand-ins and 276 seeds broke no promise. Reading found that `verify` could hide rot, and two looser tests |
| [Checking the promises of 0.4.0](checking-0.4.0.md) | 301 fresh seeds on the final source, with lost racks, relays and one run of 1,000 processes, broke no promise |
| [The bugs, by cause](bugs/README.md) | One file for each, and why the old tests missed each kind |
| [Trying put-off trips](trying-put-off-trips.md) | An independent trial of the last speed changes: a crash, and a save that could rest on a flipped bit; both mended |
| [Trying the loops and gradients](trying-the-loops-and-gradients.md) | An independent trial of bands, windows, recurrences, derivatives and catalogues: two wrong answers, both mended |
| [Trying the rules](trying-the-rules.md) | What independent trials of the rules that replaced the guesses found |
| [Limits that have no cure](limits-that-have-no-cure.md) | Six known issues were checked again, and moved to the manual |
| [The size of the source](the-size-of-the-source.md) | It was not to grow, and grew by over a quarter. The design's counts, and a newcomer's trial |
| [A shorter manual](a-shorter-manual.md) | Rules stay in the manual, and their exact cases moved beside the source |
| [Loosened fault tests](loosened-fault-tests.md) | Of eleven, most are put back or replaced, and each of the others has its reason |
| [Searching 0.2.0, and its fixes](searching-0.2.0.md) | Checks of fixes found more bugs than the searches of the release did |
| [Searching the restructured code](searching-the-restructured-code.md) | The searches were not dry, and checks of fixes again found more |
| [A third search](a-third-search.md) | Three guesses at what a user means made most of the new bugs. The sanitizers found no race or bad address |
| [A fourth search](a-fourth-search.md) | Look-ups, joint loops, replays and rounds gave no wrong answer. Reading found a crash that a gap in the tests had hidden |
| [The sanitizers, before 0.4.0](sanitizers.md) | No report in Tessel, on two thirds of the suite. TSan had never seen a worker survive |
| Leads about [the language](leads-about-the-language.md) and [stored jobs](leads-on-stored-jobs.md) | Each suspicion, with its verdict |
| Releases [0.2.0](release-0.2.0.md) and [0.3.0](release-0.3.0.md) | Each wrong result that they mended, and each change of behaviour |
| [Fuzzing the readers](fuzzing-the-readers.md) | Our own parsers, under ASan and UBSan |
