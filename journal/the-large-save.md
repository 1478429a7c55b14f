# The large save: why the bound stands

**Problem.** At 2,000 machines a save takes the fullest disk 185 ms, which holds an iteration of 5.3 ms to 7.4. A disk that was busy for all 50 iterations would allow 3.7. On `grid` saves are a fifth of the job.
**No schedule does better than today's,** and the bytes were left as they are. This entry has the argument, and what the disk really does.

## No placing of whole saves helps
Let save j be taken at iteration s(j). It must be stored before the job passes s(j-1) + 50, so the disk can work on it only between those two. Iterations from there to s(j+1) run beside an idle disk, and there are s(j+1) - s(j-1) - 50 of them.
Summed over n saves and N iterations, the job takes at least `n S + max(0, 2 N - 50 n) t`. That is linear in n between N / 50 and N / 25, so uneven intervals and mixtures of hiding and stopping cannot beat both ends.

| Idea | Outcome |
|---|---|
| Write a tile's first pieces before all are packed | It is so already: the first write begins 1 ms into a staging of 20 |
| Save `m` less often, or apart from `r` and `p` | To bring it forward needs every `p` since, which is a replay of over 50 iterations |
| `m` from logged scalars and neighbours | That is the relation that is used already. The scalars give nothing without the vectors |
| Save half of the tiles 17 iterations after the other half | `t >= S / 33`, so 6.1 ms with the log. **It is the only idea that beats the bound,** and was not built. The early half must be replayed alone, from a log of all that the late half sent it, and exports and resized recoveries would need that too |
| The save at the end of a pass has only `m` | The job had this already, and **the model had not:** 7.1 ms for 7.4, or 2 s. That is a correction and no gain |

## What the disk does on `grid`
32 processes as two simulated machines on a Zen 3 virtual machine, seed 7. A full save is 575 MB for the four copies, which all go to one virtual disk.

| A small program writes and syncs 512 MB, in requests of | 1 MB | 3.1 MB | 4 MB | 32 MB | 4 MB, from four threads a file | 4 MB, always the same bytes |
|---|--:|--:|--:|--:|--:|--:|
| GB/s | 5.0 | 5.4 | 5.9 | 6.1 | 6.0 | 6.4 |

So it takes one request at a time, for 40 us and 0.16 ms a megabyte: the speed of one thread that copies memory, presumably the hypervisor's. That would explain why a save takes twice as long beside the workers.
They saturate the memory, and one thread's copy is bound by its latency. We could not look at the host. The save's own traffic is no explanation, since a window that takes the whole copy in the first 30 ms leaves the disk as slow.

A save moves about 2.1 GB through memory, which is three iterations' worth: packing reads 0.67 (`r` and `p` twice) and writes 0.29, the receivers copy 0.29 in and out, and the disk reads 0.58.
Packing takes 20 ms, and the rest costs the workers about 12.

Milliseconds from the snapshot to the last write, in three rounds on a disturbed host. All variants wrote the same model and history.

| | Stopping every 50 | Hidden, every 25 |
|---|---|---|
| Runs of up to 4 MB, which averaged 3.3 | 141, 140, 145 | 298, 266, 260 |
| **Runs of up to 16 MB** | 137, 146, 134 | 285, 250, 260 |
| Held workers sleep at once (**now after 10 ms**, for 50) | 137, 131, 136 | |
| 16 MB, and a window for the whole copy | 139, 139, 153 | 291, 269, 246 |
| 32 MB, and a window of 96 | | 298, 252, 245 |

The two that were kept gain about 3 and 5%, which is at the edge of the noise. Parcels of 1 MB, received in turn on their workers' cores, were level.

**The disk sets `grid`'s pace either way.** If it needs S while the workers stand, and runs at half that speed beside them, 25 hidden iterations take `S + (20 ms + 25 t) / 2`. So half of any gain in t is lost to it.

## The bits of `m`
Not reduced. Each bit a cell is 0.75% of a save. The 5.5 bits on the tiles' faces need the neighbours' `m`, so a halo in each snapshot and each restore; the 5.2 under the rays need the operator in `tessel export`.
Better codes for the rest would spare about 2 bits, and each is a format to read for ever. [The earlier table](the-floor-of-a-save.md#the-bytes) stands.

## What to do next
- For 60 s at the real size, a machine needs 2.7 GB/s of disk, or two disks, or the staggered halves.
- Packing takes 12 ns a word on `grid`, which is twice what memory allows. Taking `r`, `p` and `m` plane by plane would read each once.
