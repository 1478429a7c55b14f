# Files on machines that share nothing

**Problem.** At the real size each of 136 machines would need, and hash, a copy of a 69 GB matrix, on disks of 26 GB. An output was gathered on rank 0's disk, hashed, and then sent, at 172 MB/s in all.
With `--pieces`, 107 of the model's 160 GB changed process.

## Inputs
| Option | Verdict |
|---|---|
| Inputs in parts, each on some machine | A lost machine has a part's only copy |
| A sparse copy on each machine, filled on demand | It takes scratch that nobody has claimed, and a hole that is missed reads as zeros |
| FUSE or `userfaultfd` under the unchanged readers | Clusters forbid both |
| **`InputFile` under every format, with a `Loan` behind it** | Built |

The submitter counts as one more holder of a copy. One worker asks it for the stamp, the hash and an archive's checksums, so the rule is that of a shared file: hashed before, and the stamp compared afterwards.
We had planned a table of block hashes. TLS already checks every record on its way, and such a table would be of the whole file, where [an input is only what was read from it](inputs-by-what-was-read.md).
A tile's rows are 2.6 KB at the real size, so checking whole blocks would also read several times the bytes. It was not built.

Libraries want descriptors. libzip gets a callback. HDF5's `pread` was ours already, and now asks the worker. segyio is needed only for a cube's shape, which the submitter finds. zlib gets a copy in memory, since every worker reads all of a gzipped file anyway.

**A wrong guess.** A local read bridges gaps of 4 KB. Across the network that sent a tile with rows of 512 bytes eight times over. A loan bridges 128 bytes, and is told a plane's rows in advance, so they take one trip.

A machine with the job's keys could have asked for any of the user's files, so only those that the command names are lent. Where all machines have copies, each still hashes its own: nothing less shows that they are alike.

## Outputs
Rank 0 makes the file with a hole, and up to eight workers at a time send their tiles to four threads of the submitter, which starts the disk on each part as it comes. Any failure falls back to the gathered file, which can be sent again.
Rows under 64 KB still change process first. Written as they lie, each page of a file larger than memory would be read and written several times, and the machines' links together are far wider than the submitter's.

In a piece, every worker that sees the draft now writes its own tiles. Pieces take a power of two of tiles, so at 544 tiles and 4 to a machine nothing moves.
With over 256 machines and no shared disk a piece must span machines, and those tiles still travel.

## Times
`bench/sharing_nothing.py`: 1.07 GB, three machines and the submitter on three cores of a busy host, whose disk takes 1.8 GB/s.

| GB/s, with the hash and the sync | Before | After |
|---|--:|--:|
| An output | 0.16 | 0.37 to 1.03 |
| An input | | 0.44 to 0.83 |

Those are six runs with a tile for each machine. With 544 tiles, one run of the output gave 0.59.
