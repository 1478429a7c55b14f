# Keeping operators and inputs with the checkpoint

This does what [recovery-in-proportion.md](recovery-in-proportion.md) left undone. [What is left of a recovery](what-is-left-of-a-recovery.md) goes on from here.

## The problem
A checkpoint named its inputs' files, so every recovery hashed, read, sorted and placed the matrix again. With 109 million nonzeros on four workers that was 2.0 s of 4.0.
A matrix that the program had built was saved sorted, so it was held twice and placed again too.

## Optional pieces
| Option | Verdict |
|---|---|
| Ordinary pieces, in the first save | That save would wait for 2 GB, and scratch would have to hold them four times |
| Trickle them out, and let the record say when all are on two machines | A new rule in the protocol, and a round of all workers. One full disk would have to undo it |
| Shards in shared memory that the node holds | Not built. Loading them from the page cache takes 0.15 s. It would not help the machine that takes a lost one's place, for which all wait, and shared memory has no huge pages on most hosts |
| **Pieces that any copy may lack** | Chosen |

The checkpoint always names the file too. Workers that restore it ask one another, in one round, whether each has all its pieces, and in a second whether each could read them. If not, they read the input as before.
So nothing is agreed at saving time, and the protocol is unchanged. That one idea settled the other questions:
- A holder that is short of room refuses such parcels, or punches them out of its files, and tells nobody.
- Adopting a copy need not read them. Checking both copies would have read twice what loading does.
- The archive leaves them out.

An operator's tile is written by its fields, from where they lie (`base/flat.h`), in pieces of 1 MB, through a ring of 8 MB. Pointers become offsets, so the bytes are the same in every epoch,
and a job that fails half way keeps the half that it had stored. An operator may outlive its layouts, when another matrix takes its region, so it then carries their recipes.

A copy that found its disk full gave its optional parts up, and then tried the same claim again, which still counted them. So it took the room that the other copy needed, in one run of ten.
Mending that was not enough. Later saves fill the holes, and pass over the blocks that were claimed behind them, and a claim fills holes that the next save may not yet use. A full disk now takes both back.

## The budget
A worker earns 3% of its age after the first 8 s, and is charged the optional bytes' share of each save's whole length, hidden or not. So a job of 10 s can lose 0.06 s.
After a recovery it also earns a quarter of its age, up to what that recovery's set-up took. Otherwise a job that fails every few seconds would never keep anything.
A piece must have been in two snapshots running, so an input that is read anew in each iteration is never stored. Up to 256 kB go with the first save.

## The simulator
Its disks now have files with several names. The first version lost checkpoints in 9 schedules of 20,000: a slow write of the old epoch landed in the adopted file.
That is the fault which the real node's fence prevents, and which I had left out of the model. I first blamed a ward's parcel that comes before the adoption; mending that changed nothing.
The three rules of adoption are planted broken in `tests/faults/test_simulated_adoption.py`. They are planted in the model, since the simulator does not run the node's code.
It does not know optional pieces, because no message does.

## What a recovery costs
`bench/failures/table.py --age 0 --gap 30`: `rays` with 109 million nonzeros, on four simulated machines of a quiet Zen 3 EPYC, which share one disk. Nine faults strike one job in this order. Each row is the mean of three, in seconds.

| Killed | Build | Detect and elect | Copy | Restore | Repeat | Total |
|---|---|--:|--:|--:|--:|--:|
| A worker | 3fed95f2 | 0.04 | 0.05 | 2.07 | 2.18 | 4.34 |
| | 47574950 | 0.04 | 0.05 | 1.02 | 2.62 | 6.67, 3.54, then 0.95 |
| A machine | 3fed95f2 | 0.02 | 0.04 | 2.12 | 2.54 | 4.73 |
| | 47574950 | 0.04 | 0.75 | 0.65 | 0.55 | 1.99 |
| The coordinator | 3fed95f2 | 0.07 | 0.04 | 1.87 | 1.00 | 2.98 |
| | 47574950 | 0.24 | 0.56 | 0.31 | 1.39 | 2.51 |

The aim was a third of the old 4.0 s. Only a killed worker meets it, and only once the operator is kept. The shorter repeats are [the pacer's](pacing-saves.md) gain; this change's is in *copy* and *restore*.
- **A young job's first recovery is slower than before.** It reads the input, and then stores the operator while it repeats its iterations.
- **The first failure after a calm repeats 25 iterations,** which alone is over half of the old time. Only more frequent saves would shorten that.
- **A lost machine waits for the disk.** With four machines about four shares move, of 240 MB each, and here one disk reads and writes them all. Workers need only one of them.
  The others' optional parts could follow in the background: list them in the manifest at once, since an unwritten part is only a damaged one, and keep the planner off their places meanwhile. That is not built.

With `--age 50`, so that the operator was kept before the first fault, the same nine took 4.31, 1.38, 0.42; 1.73, 2.19, 1.04; 1.06, 4.15 and 1.31 s: a mean of 1.95, on a host that was less quiet.
Until `resumed` a killed worker took 0.39 s, and a machine 1.30.

With 26 million nonzeros and a worker killed every 10, 4 and 2 s, for 20 s each in that order, the job kept 80%, 84% and 75% of its speed. The first includes storing the operator.
A second run, beside the old build, gave 94%, 103% and 113% against its 84%, 12% and 42%. Its one calm measurement was disturbed, so it proves only the order. The script now takes one before each rate, and on a busy host gave 88%, 71% and 78%. The aims were 95%, 85% and 70%.

`bench/failures/hour.py` ran for five minutes on a busy host, with a fault every 20 s, and gave the undisturbed bytes.

## The list of inputs
A recovery opens no input that the job has done with, but it still handles their names and hashes, which guard against a changed file. With a new small input in each iteration, on a busy host:

| Seconds from a kill to `resumed`, after so many inputs | 250 | 1,000 | 7,000 |
|---|--:|--:|--:|
| One message for each, and the list broadcast twice | 0.03 | 0.08 | 0.32 |
| In batches, and broadcast once | 0.04 | 0.04 | 0.11 |

So it is not constant: each input costs 10 microseconds.
