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
| **Check everything, at every save if that costs under 1%, and else at some** | Chosen. The workers agree on the distance by a round at every 16th check |

So there are three ends (`runtime/damage.h`). If nothing was saved or printed since the last check, the job recovers. If lines were printed, it stops and names them, and can be resumed.
If a save was not checked, it ends with status 74, and the fact of that end refuses every later command.

## The cost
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
- **A stop's save was not always checked,** which an independent check found: a flip, a stop and a resumption gave a wrong answer with no failure anywhere. The save that a stop finds under way may be staged already. So an unchecked save is never the last: the coordinator asks for one more, with `Gate::must_check`. A swap, and a restart for machines that have joined, wait for one too.
- A panel's head has padding, which the bytes of an operator included. They must now be the same each time.

## What is not covered
- Values that the loop changes, ghosts, and what the runtime derives and keeps: scatter schedules, copies of operands, pruned rows.
- Data before its first seal, which is made when the first iteration ends. An array that the loop changes only now and then is sealed once two checks have seen one version of it, and is not checked again before it is overwritten. So one that an outer loop rebuilds is covered only in the middle of long inner loops.
- A flip that is followed by a save that is not checked, and then by some other failure before the next check. The workers that had the evidence are gone. Only a job that cannot afford a check at every save is open to this.
- Members check their copies at their own pace, so every save inside an `each` counts as unchecked.

The manual names error-correcting memory as the assumption for all of these.
