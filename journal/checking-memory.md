# Checking data in memory

## The problem
Disks and the wire had checksums, and memory had none. One bit that was flipped in a worker's copy of an input changed the answer, with status 0.
Ten flips in the main job's assembled matrix did the same, and never healed, since every later iteration reads them.

Most of a job's memory is such data, and it is the worst place for a flip: an iterative solver often recovers from one in a vector, but never from one in its matrix.

## The options
| Option | Verdict |
|---|---|
| Hash a slice at each save, and compare it with the checkpoint's checksums | No save is then known to be sound, so there is nothing to go back to. And inputs and operators are optional in a checkpoint, so there may be nothing to compare with |
| Check everything at every save | Every mismatch is then an ordinary recovery. But a job that reads one row of a 240 MB table in each iteration would spend most of its time hashing |
| Keep an older, checked save beside the latest | A third checkpoint on each disk, and going back to it would lose more than 50 iterations and contradict files that have appeared |
| Each worker checks when its own clock says so | No round is needed. But all wait for whoever is checking, so 64,000 workers would wait in every iteration |
| Pace by the reckoned effort of `runtime/effort.h` | It is good to a factor of eight, and knows nothing of extern functions |
| Checksums carried through the products (algorithm-based fault tolerance) | Only for sums of products, with a tolerance, and in the hottest loop |
| Check everything, at every save if that costs under 1%, and else at some | Built first, and replaced. A flip, a save without a check and then any other failure gave a wrong answer with status 0, since the workers with the evidence were gone |
| **At every save, check what has been read since the last** | Chosen. See below |

## No save without a check
Damage reaches a save only by being read: by a statement, or by the save's own copying. So it is enough to check what was read. A sweep lists the box that each operand names (`runtime/reads`), and a dense array is hashed in blocks of 256 kB.
Any other use of an array counts as a reading of all of it, so a new kind of step is safe without knowing of this. 
A member's thread first checked its copies whenever a result left it. Members that each look up 2,000 elements of a 96 MB table then took 13 to 17 s, for 0.7 with restart points and 1.5 with checkpoints. So it now only lists what it has read of the dense ones, and the thread that saves checks that (`runtime/lent_seals`): 0.8 to 1.3 s, and 2.4 to 2.9 (two runs each, on a busy host). Sparse copies are still checked whole for each batch of members that has read them.

That deleted the unchecked save, the gate's `must_check`, the extra saves before a stop, a swap and a restart, the state `damaged`, and status 74. The job always recovers (`runtime/damage.h`).

**The price is that 1% is no longer a bound.** No scheme can keep both it and this. Let a job read each byte once between two saves, and do little else. To vouch for the second save it must read those bytes again, which doubles its traffic.
If it does not, a flip and then a crash leave no evidence, and the only sound save is an older one, which promise 3 forbids going back to. A lookup at computed subscripts is worse: it counts as reading the whole table.

## Lines that were printed from damage
A line is shown at once, before the next check. At first a worker that found damage stopped the job if anything had been printed since, and the lines stayed in the log. If the workers were lost before they could check,
only a surviving coordinator noticed, and the job ended with status 0 and a wrong log. On one machine the log is rebuilt from the restart point, so one machine and many also differed.

| Option | Verdict |
|---|---|
| Check before each line | A round and a hashing for each line, which can cost as much as the iteration |
| Hold lines until the next check, and check early when that is cheap | Sound, but a line would wait for a worker that hangs, or for a long statement. And all workers must agree on "cheap", which is a round |
| One running hash of all lines, compared at the end | It cannot name a line, and old checkpoints lack it |
| Rewrite the log and go on | Whoever captured the standard output would keep a wrong line, with status 0 |
| **The keeper compares each replay with the log** | Chosen. A replay is the evidence that the lost workers took with them |

The coordinator now passes on repeated lines too, and sends a client all that it has kept. When a replay has caught up with the log, or the job ends before that, the keeper compares them. At a difference it stops the job, and shortens the log's recorded length,
which is what a power cut would do. So the next command prints those lines again. That replaced the worker's guess: damage that has reached no line no longer stops the job.

The log does not show where a line begins, since one may hold `\n`. A replay begins at line 0 unless the log has over 4 MB, and only then is its start found by counting rows from the end.
A flip that changed how many rows a line has would then cut the log a few rows off, 4 MB back; the message names those lines too.

## Arrays that an outer loop rebuilds
The weights of an inversion were sealed only once two checks had seen one version, and were overwritten without a check. Now each array is looked at when an iteration ends, which is one comparison of versions.
A version is sealed at once if the last one lasted four iterations, and otherwise when it has itself; an array's first version, when it has lasted two. Sealing that at once gave every loop a round, and a line then waited for a worker that hung. It is checked, whole, before anything writes, moves or frees it (`Instances::before_change`).

The two hashings must fit in 1% of the time since the version before appeared. Otherwise the history of an adjoint method, which is written once and read once, would be read twice more. Each worker decides by its own clock, but at the same iterations as the others.
The compiler could have said which arrays an inner loop leaves alone, but not for how long, and that is what decides.

## What workers derive and keep
A flip in a scatter's lists, in the copy of a table or in an unchanging array's ghosts lasted just as long as one in the matrix, and gave a wrong answer with status 0.

| Option | Verdict |
|---|---|
| Drop it all at each save, and derive it again | The damage has been read by then. And planning costs a hundred times the hashing |
| Count it as a form of its array, as an operator is | A schedule belongs to no array, and a copy can outlive a version. Each step would need a visitor that `Seals` calls |
| An allocator that seals all it gives | It cannot know when the data is finished, or read |
| **Each owner has a `DerivedSeal`, which puts the data on a list of the process's** | Chosen. An owner makes two calls: `use` and `open`. `Seals` hashes the list when an iteration ends, and checks it with the arrays |

That covers scatter schedules, copies of operands, of products' operands and of sparse arrays, pruned rows, looked-up rows and their distances, a function's fetched elements, gathers' and scatters' positions, a traversal's tables, slots and chunks,
private loops' excerpts, and Fourier tables. A pattern's listed entries are arrays, and get an array's seal; so do the ghosts of an array that has one.

- Data that has changed once is listed only at its second use, so a copy that is fetched in each iteration is never hashed. What is hashed and then dropped may cost 1% of the time; new data waits for that.
- The list is the process's, since pruned rows are made on any thread and members have engines of their own. While members run, a check does not forget what has been read, because a member may be in the middle of reading it.
- Damage that is found when data is dropped is reported by the next check, which all workers make at the same step. Reported at once, it could miss a line that rank 0 had gone on to print.
- A copy counts as read whole. So a table of up to 64 MB of which each tile holds a copy is hashed by each, at every save: up to 6 ms.
- The elements that a function fetches were found by `std::unordered_map`, whose nodes cannot be hashed quickly. It is now one array.

`test_what_workers_derive_and_keep_is_checked` damages seven of these without touching an array. All seven ended with status 0 before.

## The cost
These figures are from before the two sections above. The main job reads all its sealed data between two saves, so only its weights have been added.

The main job for 600 iterations (`latency`: 4,000), with 4 workers on two simulated machines, on a busy host. The times are those of the hashing itself, on the slowest worker.

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| One check, ms | 0.7 | 3.8 | 0.01 | 1.6 |
| Share of the loop's time | 0.07% | 0.47% | 0.14% | 0.41% |
| Saves that were checked | all | all | all | all |

XXH3 ran at 8 to 18 GB/s a core. I had guessed that `rays` could not afford every save; it can, because an iteration reads the matrix twice and does much else.
With ten flips in its matrix, on six machines, the job noticed after 2.9 s, recovered once, and gave equal bytes.

A short job pays more than 1%: it hashes its unchanging data at least twice, which is less than reading it costs.

## What nearly went wrong
- **A check before the snapshot is too early.** A bit that flips between the check and the copying is saved in a checkpoint that counts as checked. So the stager calls `Snapshot::confirm` after it has copied the pieces, and before its last parcel.
- **A check before the first `output` is too late.** The matrix is released as soon as the loop ends. So the last check is on leaving the outermost loop.
- **Rank 0 may be ahead of the worker that finds the damage,** and print a wrong line that this worker does not know of. So the first line after a check waits for a round.
- **A flipped exponent often fails an `assert` first,** and the user would be told of a mistake and resume from a doubtful save. So such an error is preceded by a check.
- **A stop's save was not always checked,** which an independent check found: a flip, a stop and a resumption gave a wrong answer with no failure anywhere. The save that a stop finds under way may be staged already. We first had the coordinator ask for one more, and then the same for swaps and restarts. Each was a special case of the hole that is now closed.
- A panel's head has padding, which the bytes of an operator included. They must now be the same each time.

## What is not covered
- Values that change in every iteration or nearly so, or that are rebuilt too often to hash in 1%. A hash can vouch only for the time between two readings of the data, so covering them doubles their traffic.
- Data before its first seal, at the end of the first iteration that it lasts through.
- Bookkeeping, whose size does not grow with the elements: layouts, bindings, a halo's list of boxes, the plan, and the code itself. It is full of pointers, counters and caches that change in use, and the code that would check it is no safer. A flip there mostly crashes, which is an ordinary failure.
- The constant border around an array that keeps changing, which lies among its rows.

The manual names error-correcting memory as the assumption for all of these.

## Two gaps that a later trial found
A gather such as `u = f(u[at[i]])` reads a table that swaps its storage on each trip. Its list of distances was shifted each time, so it was never sealed, and one flip in it gave a wrong value with status 0.
It now keeps a list for each of up to four buffers, and only swaps them. That costs 8 bytes a look-up for each further buffer, and was not timed. Hashing only the entries that stay would cost no memory, but needs a run for each gap between them.

Numbers and small arrays, even constant ones, are not hashed. The manual now says so.
