# Saves without a record

**This was built, and [taken out again](#why-it-was-taken-out),** since it weakened promise 3. The code is in afefa6d5 and a86033a8.

**Problem.** On `latency` saves were a third of the job. An *empty* save took 2 ms from the workers, since each wake-up of a node's thread pre-empts a spinning worker, and so stops all.
A save's chain took 5.5 ms, which is over 25 iterations. [An earlier entry](two-saves-under-way.md#can-the-record-leave-the-chain) had ruled that the record must stay in it.

## Where an empty save went
One worker on each of two simulated machines; microseconds of processor time and wake-ups a save, from `/proc/PID/task/*/schedstat`, on a busy Xeon:

| | Before | After |
|---|---|---|
| Both loops | 400 to 490; 10 | 225; 4.3 |
| Both records | 180 to 255; 8 | 0 |
| Four writers | 340 to 430; 21 | 330 to 390; 22 |
| Lanes and receivers, which on a real job all run at the same moment | 145 to 175; 5.5 | 135 to 155; 5.5 |
| The keeper and the command | 150 to 160; 2.3 | 40 to 55; 0.3 |
| **In all,** in two runs | 1,225 and 1,526; 47 | 826 and 740; 32 |

On a Zen 3 virtual machine three rounds gave 1,134, 1,262 and 1,231 us for 1,710, 1,626 and 2,252, and 30 wake-ups for 46.
**The target was a quarter, and this is 57 to 72% of the time and two thirds of the wake-ups.** The writers are now half of it: each sleeps for its queue, its data, its superblock and its sync.

## The design
One record says that later saves of the epoch may follow, and a recovery looks for them in the holders' superblocks.
The leader grants that while 50 iterations and a save take under 0.15 s. It withdraws it for a stop, a rest, an archive or an interim save. So a large job, or one that was stopped, is recorded as before.

| Question | Options | Why |
|---|---|---|
| What becomes of the record | Write it after the release, for every save; or write none | The first shortens the chain and keeps the wake-ups. And the next save overwrites the recorded one at once, so a recovery must look at the copies either way |
| When a save is announced | When it is stored; or at a later record | A failure would otherwise be reported more than 50 iterations after the last `saved`. The fence holds: a new epoch's majority includes a holder, which reports nothing after its promise |
| A latest checkpoint that is torn | Verify it before promising; or try it, and go back if it is unreadable | Trying needs no second reading. So the new record must say that its checkpoint is in doubt |
| Whether the superblock goes last | Yes, in the queue, and with no sync between | A killed node then leaves no torn checkpoint, and only a power cut can |
| A latest checkpoint with one copy | Adopt its files, as always; or gather into new ones | **Adopting can lose a saved checkpoint to one failure.** The epoch's first save overwrites the one before, while some tile of the latest is still on one machine. We found that on paper, and the Spin model shows it |
| Where the flag is kept | In `commit.N`; or in the record's last byte | Old stores read as they did, and the commit's format is unchanged |

**What is weaker.** The earlier objection stands for one case. If *both* copies of the last save are damaged or away, and no client, living node or record has heard of it, it looks like one that was never finished.
The job then goes on from the one before, and may lose 100 iterations, where it used to pause. No announced save is given up while the submitter remembers it. The manual says so.

Two smaller changes came with it. The keeper hears of such saves once a tick, and a node's two copies wake its loop once.

## What each gains
`latency`, 32 processes as two simulated machines on a quiet Zen 3 virtual machine, seed 7, 3,200 iterations. Microseconds an iteration, in three rounds; all variants wrote the same model and history.
`patches/switches-of-a-save.patch` has the trace and the switches.

| | Each round | A save ends after, ms |
|---|---|---|
| No saves | 194, 182, 179 | |
| As before, saving every 25 | 272, 262, 249 | 5.5, 5.5, 4.9 |
| No record | 249, 242, 243 | |
| And the news once a tick | 258, 250, 240 | 4.5, 4.3, 4.0 |
| And one wake-up for both copies | 253, 235, 235 | |
| Stopping every 50, as before | 316, 280, 291 | 5.1, 4.7, 5.4 |
| Stopping, with no record | 299, 272, 288 | 4.2, 4.3, 4.4 |

So by the medians saves cost 53 us an iteration for 80, and the chain is 1.1 ms shorter. As the pacer chose, without the last change, it was 261, 245 and 237 for 266, 255 and 251. **The news alone shows no gain here,** though it spares the keeper's wake-up; runs differ by 10 us.

Whole commands beside MPI passed the checker before and after, but their times say nothing: that host was so disturbed that MPI took from 2.8 to 18 s.

## What lost, or was not built
Against 258, 250 and 240:

| | Each round | |
|---|---|---|
| Each lane and each receiver on its worker's core | 262, 243, 234 | The last parcel leaves 0.1 ms sooner |
| And the writers on one core | 270, 245, 244 | |
| The writer waits for the whole copy: 8 writes for 13 | 268, 245, 238 | The disk begins 0.35 ms later |
| Reno for BBR | 263, 245, 242 | |
| A receiver wakes once for a parcel (`SO_RCVLOWAT`) | 255, 237, 232 | Our switch could hang, and a receiver wakes 1.1 times anyway |
| Staging past the caches | Level, on a disturbed host | |
| `io_uring` or Linux AIO | Not built | They would merge the superblock's wait with the data's, which is one wake-up in five. Many sites turn `io_uring` off, and the tests' probes see only `pwritev` and `fdatasync` |
| One thread for both copies | Not built | It sleeps as often, since each write and each sync is a wait, and their flushes would no longer merge |
| No `stat` of the open files | Not built | They guard against a cleaner, and none of them sleeps |

## What is left
A hidden save now costs about 1.4 ms. The first iteration after the snapshot has 0.75: describing 0.1, packing 0.3, and sending and receiving the rest. The writers' and loops' wake-ups have the remainder.
The chain is the disk: 9.2 MB take 3.4 ms, where its streaming speed would need 1.6. [It is slower beside spinning cores and on fresh data](the-steps-of-a-save.md), and neither can be helped.
**So an iteration of `latency` cannot go below about 170 us, however fast it computes.** Only fewer bytes move that: `m` takes 38 bits in its thin tiles, for 19 on `grid`.

## Why it was taken out
We had written the weaker case into the manual as an assumption. That was wrong: a job that goes on silently from an older save breaks the promise, however rare the cause.
An independent check then showed it on real processes. With the submitter away, a power cut and both copies of one tile spoilt, 3 runs of 12 lost 53, 73 and 83 iterations.

Without a record, a recovery must tell a save that was damaged from one that was never finished. We looked for a way to keep the gain:

| Option | Outcome |
|---|---|
| Pause whenever the latest checkpoint is unreadable | A plain power cut tears both copies, so it would need `--accept-older`, which 0.3.0 did not |
| Sync the data, and only then write and sync the superblock; go back only if a holder shows an intact older one | It would be right for a damaged part. But it puts a second sync back into the chain, twice on each machine, and that is most of what a record costs on two machines. A spoilt superblock, a spoilt manifest and an erased disk each need a rule more |
| Write the record after the release | Workers would still pass the 50th iteration on the strength of a save that no disk names |
| **Record every save** | Chosen. It deletes 500 lines, and the referee's waiver |

We tried to time the second option against the other two, and got no figure: the host was disturbed, all three runs passed their time limit, and the script printed only at its end.
So the price is known only from the table above: about 27 us of `latency`'s 240 an iteration, a part of which the single wake-up for both copies wins back. That and the superblock's place at the end of the queue stay. Larger jobs never went without a record.
`test_disks.py` now has the case, and fails on afefa6d5's rules.
