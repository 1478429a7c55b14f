# The disk, and what promise 3 costs

**Problem.** The projection to 2,000 machines had an iteration of 6 ms and a save of 0.24 s, and so a job
of 80 s in place of 50. That was called a wall. Is it Tessel's, and does it come from scale?

## The bound
Let an iteration take t, and let a machine's disk take S for its two copies. Suppose a snapshot every k iterations.
Until one is saved, the job may go only to 50 past the one before, which is 50 - k further. So a period lasts at
least S, and at least S + (2k - 50) t. The best k is 25 or 50, and any system that saves whole states and loses at most 50 iterations needs

    max(t, min(S / 25, t + S / 50))   an iteration.

The number of machines is not in it. S / t is the state's bytes over the disk's speed, against the bytes swept over
the memory's speed, and is the same on two machines as on 2,000. It is a tax and not a wall, and it is nothing once S is under 25 t.

## Is it reached?
Four separate machines with a million cells of `grid` each, so 48 MiB a save. A 12 ms round trip made t = 26.1 ms, so
that the cases of interest were within reach of a capped disk. Nothing was fitted. One run each of 600 or 800 iterations, answers checked; ms an iteration:

| Disk, MiB/s | S / t | The bound | Tessel, once its pace is set | Tessel, whole run | MPI (65.6 without saves) |
|---|---|---|---|---|---|
| 64 | 29 | 30 | 33 | 36.9 | 79.8 |
| 40 | 46 | 48 | 48 | 49.2 | 83.2 |
| 20 | 92 | 74 | 77 | 82.3 | 97.0 |

Tessel chose intervals of 25 to 27 in the first two and 50 in the third, as the formula does. The whole runs include its trials of the other way.
So nothing is left in the schedule, and only fewer bytes can help.

## Fewer bytes
| Idea | Outcome |
|---|---|
| Pack the exponents | Built after those runs (978424f): doubles come to 89% at the speed of a copy. zlib on the model's bytes, sorted by significance, gave 85 to 87%, so little is left |
| Leave out a vector | None of m, r and p can be recomputed to the same bits |
| Parity over a group in place of the second copy | Nearly halves S, but a tile would be on one machine, which is not the promise |
| Keep one copy only in memory | Halves S, but after a power cut one bad disk would lose the job |
| Save tiles at different iterations, and log messages | The disk could then work all the time, but the projection's halos of 50 iterations are as large as the state |
| One copy on each of two disks | Halves S. Not built, since we had no such machine to measure it on; striped scratch does the same |

With packing, the projection's 2 GB/s disk gives 8.5 ms an iteration in place of 9.6, and a disk of 2.9 GB/s hides saving altogether.
