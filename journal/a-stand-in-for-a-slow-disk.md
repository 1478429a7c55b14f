# A stand-in for a slow disk

**Problem.** Where the disks set the pace, one of half the speed cost the typical job 6 s of 60: 3 s of debt, and then a swap with a restart. The target is under 5%.

## Options
| | |
|---|---|
| Swap sooner | A swap costs a whole recovery, so it cannot be tried on little evidence |
| A new epoch, with a spare between the machine and its ward | Seating could do it in a few lines, but it is still a restart of all workers |
| Send each late copy to a third machine | That machine lacks the parts that earlier saves have kept, and the save is late by then |
| Spread the slow disk's copies over all the others | It needs no spare, but a copy for each tile in place of one for each machine |
| **A spare keeps the ward's copy from now on, within the epoch** | Chosen. The slow disk then has one share where the others have two, and nothing stops |

The [earlier objections](disks-off-the-critical-path.md#a-disk-of-half-the-speed) have short answers. The stand-in fetches the last save from the ward, by the code of a recovery, so it has the kept parts, and the workers know nothing of it.
That makes two shares for one save, which is what every other disk writes. It needs no record, since a recovery finds copies by the promises' holdings.

## How it works
1. A holder has been charged 0.5 s for its disk. The leader picks a spare that is as far from the ward as the partner is, and sends it `Guard`.
2. Once that can take copies, the next `Release` names it. The ward's lanes call it, the slow machine stops waiting for that copy, and the leader awaits the stand-in's `stored` beside the tree's.
3. After the next save the slow machine removes its old copy. The stand-in's loss ends the epoch, as any holder's does.

The account goes on, so a disk that is slower still, or hung, is swapped as before.

## Measured
`bench/whole_job/slow_disk.py`: four machines and two spares, iterations that sleep for 5 ms, and throttled disks. One disk halves its speed after 5 s. The even run is made at the same time, and both print the same.

| Seconds for 8,000 iterations, in three rounds | Even | One slow disk | Lost |
|---|---|---|---|
| Swapping | 65.8, 65.9, 65.8 | 70.6, 70.8, 70.8 | 7.3 to 7.5% |
| A stand-in | 65.8, 66.0, 65.9 | 67.3, 68.0, 67.3 | **2.2 to 3.1%** |

The even runs also check the model of saves. We first took their 65.8 s for a miss of the pacer, since 185 ms would allow 57. But the program's second array is cut unevenly, so two disks write 2.26 MB a save, which takes 210 ms.
For that the model gives 64.3 s. The disk that is slowed is one of those two.

## Tests
`tessel-simulator uneven` makes every third disk say that it is slow, so that the usual faults meet stand-ins; about half of the seeds have one. It leaves out the schedule of a stuttering machine,
which needs most machines to be sound. The fake disks do not get faster with less to write, so only the benchmark shows the gain.

## What is left
- With no spare nothing is gained. Nor is anything if every spare is in the ward's failure domain, or in its third of the line, as for the last third of a job whose spares all come last by name. The swap then still happens.
- Not a stand-in's fault, but found so: `tessel-simulator uneven 10000000189`. When a third of the machines are suspects, seating measures "a third of the line" among the others only, and the loss of a true third can take both copies.
- A recovery forgets the stand-in, and the slow disk is found again by its account.
- Nodes that share their processors get none, since they mostly share a disk too.
- Most of the remaining loss is the gauges' two seconds. Reports of `stored` could name the last holder at each save.
