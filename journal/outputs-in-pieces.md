# Outputs in pieces

**Problem.** Where machines share no directory, an output flows to rank 0 and from there to the submitter. At 2,000 machines a model is 160 GB, and all of it would
pass through two machines' disks and one network card.

**The format.** Zarr was the other candidate, and needs no library to write. But its chunks lie on a regular grid and our tiles do not, so every value would first cross the
network, which is what we set out to avoid. An HDF5 virtual dataset maps any box to any file, and h5py reads it with no new code. Only that was built.

There is a piece for each tile, not for each machine, so the files do not depend on which machine held which tile after a recovery. The price is many files.

512 MB from 3 simulated machines on one host and one disk, with checkpoints on, so all is synced. Seconds from `started` to `finished`, three alternating runs:

| | One file | `--pieces` |
|---|---|---|
| Each machine has its own directory | 2.10, 2.59, 3.69 | 0.28, 0.28, 0.28 |
| A shared directory | 0.30, 0.35, 0.36 | 0.28, 0.31, 0.73 |

So it is an option and not the default: on a shared disk it gained nothing here, and one file is easier to keep. It has not been run on separate machines.

**A piece is on one machine.** Promise 3 would be hollow if a checkpoint came after a file that one failure can destroy: the job would resume, finish with status 0, and lack part of a snapshot.
A second copy on a partner would double the bytes, and need repairing after each loss like a checkpoint. Instead such a write is not split: if any iteration can follow it and the directory
is not shared, it goes whole to the submitter as before, under the same name. The last outputs, which are the large ones, are written again by any recovery.

**Whole or not at all.** Overwriting pieces in place would leave an old master over a mixture. So a piece's name holds the hash of its values, the master is renamed last, and the old pieces go only when the
submitter has the new master. The library reads a missing piece as the fill value, in silence. That is NaN here, and Tessel's own reader now tests each source of any virtual dataset that it touches.

**Many tiles.** With 2,000 the master is 217 kB, and h5py reads it in 1.2 s. Each piece costs a fork, for the library, or about 8 ms of processor time; that is nothing at a tile for each process.
We had not expected the library to hold every source open: under `ulimit -n 1024` h5py gave NaN without a word. Tessel's reader says what is wrong, and the manual warns of it.
