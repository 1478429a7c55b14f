# Recovering only what was lost

This overturns "a recovery saves again anyway" in [failure-domains.md](failure-domains.md). Most of what it left undone is in [kept-operators.md](kept-operators.md).

## The problem
At the main job's real size one lost machine cost 525 GB of traffic for 7.4 GB lost, since every worker loaded its tiles and saved them again as a new
checkpoint. That also broke a promise. A job could announce saves that it could never resume:

| | Healthy | In a recovery | Why |
|---|---|---|---|
| Memory, over the arrays | 2.0 | 2.8 | A resumed worker held its arrays, the packed parcel, and all of it unpacked |
| Scratch, over a machine's state | 4 | 6 | New files were written beside two old generations of two shares |

The kernel killed a worker in both recoveries of the first full-size run. On one host, disks that were 80% full ended the job after one loss.

## First, make the old way fit (6daaa15c)
Pieces became streams, which are unpacked straight into the arrays. A worker with 64 MB of data then peaked at 141 MB with and without a recovery.
A piece ends with its box, which a stream needs first. Moving the box would have changed the stored format. But a piece as large as its tile can only be the tile,
so only the smaller ones are read twice.

A full disk now punches holes in its old files, wherever the checkpoint that is being resumed has nothing. We first meant to do that always, before anything new is written.
But the other generation is what `--accept-older` falls back on if the last one proves damaged, and nobody knows that until every machine has read its tiles. So it goes only when a write finds no room.

That left two cases of the same cause. An array that never changes was written once more after the recovery, beside its first copy. And a resumed worker held its packed parcel while it placed the matrix again, which the healthy one had done before its first save.

## Then adopt copies where they lie (db53a94b)
| Option | Why not |
|---|---|
| Let the record go on naming the old epoch's checkpoint | Every rule about which copies may be pruned, and which epoch vouches for them, would change, in the protocol and in its models |
| Rename the old file | Until the new record is chosen, the next recovery looks for the old name |
| **A hard link, and a new superblock that names the same parts** | The protocol sees the same first save as before, only smaller |

What it took:
- **Each holder plans its own file.** The owner used to choose the offsets for both, which two files of different histories cannot share. Now parcels cross the network in place of writes, and the manifest and superblock do not cross it at all.
- **Both copies are read and checked before they are adopted,** or a save would be announced with a rotten second copy. A copy with one bad part is gathered anew, part by part.
- **The superblock waits for all workers.** It overwrites the older generation's, so it is written only once every tile has been loaded.
- **A fence.** A thread of the old epoch could still be in a slow write to what it took for free space. That was harmless while each epoch had its own files.
- **A loaded piece is compared with the disk at the next save,** byte for byte, and kept if it is the same. Versions do not survive a restart. Equal checksums would have been cheaper, but would make a result depend on them.

## Seats and partners
Adoption is useless if the seating moves the shares, and the old one did: a partner was halfway round the line of names, so a spare at the line's end shifted up to half of them.
Now survivors keep their pairs, and a pair trades with another only if it would share a domain or a third of the line. The rule for safety is unchanged, and if trading cannot meet it the old pairing is used.

Shares moved for each machine lost, where 2 is the least; 30 random losses in a row, each replaced at the end of the line:

| Machines | 2, 3 | 4 | 7 | 16 | 33 | 136 | 500 |
|---|---|---|---|---|---|---|---|
| Mean | 2 | 4.0 | 4.6 | 3.9 | 4.1 | 3.2 | 2.7 |
| Most | 2 | 5 | 8 | 9 | 9 | 5 | 5 |

So the aim of three times the loss holds on average and for a first loss, but not for every later one: losses between two partners bring them nearer, and several pairs can cross the limit at once.
A survivor may become the owner of the share that it guarded, and guard the one that it owned. Both are on its disk, so we did not teach the protocol which was which.

Counted on the loopback device and in the nodes' writes, by `tests/faults/test_cost_of_recovery.py`, a recovery of 2, 4 and 9 machines moved 1.0, 2.6 and 1.0 times the bytes lost, and stored the same.

On one host, where the network is faster than the disk, **a lost machine now costs a fifth more time.** A newcomer writes its share and then reads it, where it used to load and save at once.
The gain should show where the network is slow, and that has not been measured. Seconds for 32 processes on two simulated machines of a quiet EPYC, ca885226 against 75e7ce03, three runs of each in turn; the outputs were the same bytes:

| | `grid`, 600 iterations | `latency`, 6,000 | `grid`: a killed worker | A killed machine |
|---|---|---|---|---|
| Before | 7.75 (7.69-8.30) | 1.86 (1.71-2.01) | 0.39 (0.39-0.44) | 0.40 (0.38-0.42) |
| After | 7.56 (7.31-7.69) | 1.83 (1.83-2.08) | 0.41 (0.41-0.46) | 0.48 (0.43-0.50) |

## Claim the room at the first save
With all that, our own test of nearly full disks failed now and then. A share has a part C that never changes and a part V that does, so a healthy machine used 2C + 4V.
One that trades partners must keep the share that it hands on until the new copy is synced, which makes 3C + 4V, or 4C + 4V if it trades both. Freeing sooner would leave one copy, and not trading would leave two copies near each other.
The hourly renewal of unchanged pieces needs 4C + 4V too, so such a job would have failed in the end anyway. Each file now claims twice its checkpoint before that is announced. It is only a `fallocate`.

The test of that refusal found an older fault. With every disk too small, each pause was followed at once by another attempt, so `--pause-limit` was never reached.

## Memory
A worker now hands over parcels of 2 MB while it packs. If a whole packed copy would take the machine's workers past half of their memory (of the control group, `ulimit` or the machine), or take more than half of what is free, they go through a ring of four, and the worker waits for the disks.
That is the schedule of stopping for each save, which [costs at most S / 50 an iteration](the-disk.md). Pages in a ring cannot be lent to the socket, since nothing says when the kernel is done with them.
With `grid` on 4 processes under `ulimit -d` of 400 MB, a worker peaked at 163 MB without checkpoints, and at 170 with them after a recovery.

## Not done
- **The placed operator is not saved,** so a recovery still reads, sorts and places its matrix. A matrix that the program has built is also still kept sorted beside its operator, for the saves, and the ring does not help with that.
  Saving each tile's placed entries would cure both. The stager could keep them as a piece that never changes, but it must be able to write any piece again, and an operator gives its entries only to the whole team.
- A spare's disk and memory are not compared with the job's needs before it is called on. [Now they are](what-is-left-of-a-recovery.md).
- The simulator knows the new seating, but not adoption or reclaiming. To it a recovery still writes every copy anew.
