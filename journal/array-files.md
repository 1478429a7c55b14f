# Reading and writing arrays

**Problem.** Five formats, any slice of any of them, no process holding a whole array, and all of it
inside the main job's wall time. The machine was busy with other work for every figure here, so times
are CPU time or come from alternating runs.

## Reading: two kinds of source, and batches
A format provides either boxes (`DenseSource`) or entries (`SparseSource`), and `Reader` makes each from
the other. Boxes, not runs, are the dense primitive, because a row-major run is scattered all over a
column-major file while a box is just another set of strides. That one routine serves `.npy` in either
order, members of archives, and SEG-Y, whose trace headers are only a gap in the stride.

Entries come in batches of 8,192 that stay in cache, and nothing is kept, so a caller that wants two
passes reads twice. We expected to need the matrix mapped without copies. It was not worth building.
CPU time, best of three, from the page cache:

| File | Whole | First of 32 shares | Last of 32 |
|---|---|---|---|
| `rays` matrix: CSR, 317 MB, 26.3 million entries | 199 ms | 5.9 ms | 3.2 ms |
| 3.3 million entries, uncompressed | 24 ms | 0.8 ms | 0.4 ms |
| the same, compressed | 119 ms | 3.7 ms | 106 ms |
| Matrix Market, 20 MB, 0.6 million entries | 68 ms | 12 ms | 1.7 ms |

Deflate has no entry points, so a compressed file does not get faster with processes; the manual says
so. The first Matrix Market share also counts every line, since no share could otherwise notice a
truncated file. One cost is left as it is: filling a *dense* array from a COO, CSC or Matrix Market file
scans the whole file for each tile.

**A wrong guess.** We took it that libzip would catch a damaged archive. It tests a checksum only for
a reader who goes from a member's first byte to its last, so a flipped bit in an uncompressed matrix
gave a wrong answer at two processes or more, where SciPy refuses the file. A test found that. A CRC is
linear, so now each process checksums its share and the shares are combined: 199 ms of CPU for `rays`,
5.5 ms a process at 32. The hash that guards a resumed job costs 65 ms in all.

**Conversions are judged by value, not by type.** By type, NumPy's default `int64` could fill neither
an `i32` nor an `f64` array. Rounding silently would hide a mistake. So a value that changes is refused.

## HDF5 is loaded on first use
Starting an empty program, median of 100: 1.4 ms; with segyio 1.3; with libzip 2.3; with HDF5 5.7, for
its 33 further libraries (it links curl). So HDF5 alone is opened with `dlopen`. Parallel HDF5 needs MPI.
Instead one process makes a contiguous dataset, and everybody writes at its offset as they would a `.npy`.

## Writing: direct, exchanged or mapped
A tile of a grid is many short runs of the file. Three ways were built (c61f18a, with its benchmark;
the loser went in 32d2c27): a `pwrite` for each run; exchanging values so that each process writes
1 MB pieces; and copying into a shared mapping. Milliseconds at 32 processes on ext4, median of 7, in turn:

| Array | Run | Direct | Exchange | Mapping | Kept |
|---|---|---|---|---|---|
| 256^3 `f64`, 134 MB | 128 kB | 55 | 65 | 144 | 46 |
| the same, synced | 128 kB | 119 | 124 | 219 | 108 |
| the same, cut into cubes | 512 B | 538 | 58 | 160 | 49 |
| 64^3, 2 MB | 8 kB | 2.8 | 1.6 | 5.1 | 1.5 |
| the same, cut into cubes | 128 B | 26 | 2.0 | 7.7 | 1.8 |

We expected the mapping to win, since ext4 lets only one process `write` to a file at a time. It lost to
the exchange every time, presumably to its page faults, and it would not have worked across machines. Kept: direct writes for
runs of 64 kB or more, the exchange otherwise, and `fallocate` first, which is the rest of the last
column's gain. With one writer in place of all, the exchange also serves machines that share no directory.

## Whole or not at all
On one machine without checkpoints the draft is an `O_TMPFILE`, which other workers open through `/proc`,
so even SIGKILL leaves nothing. A job that saves uses a random name, and each draft first removes earlier
ones. That is the fence: a worker that wakes after being replaced writes into a file with no name, and its
rename fails. Replacing an HDF5 dataset leaves a hole, so a replay would change the file's bytes; one of the
same shape and type is overwritten in place.

## A file that the job reads back
(This was not enough: see [rewritten-files.md](rewritten-files.md).)

Suppose iteration k writes a file, the checkpoint is taken, k + 1 reads it and k + 9 overwrites it. After a
recovery, k + 1 reads the future. Hashing can at best refuse to go on. Keeping the written arrays in the
checkpoint fails for an adjoint solver, whose snapshots are on disk because they do not fit. So each version
of such a file gets a hidden hard link, by which it is read, and the checkpoint holds only the links' names.
A link goes 100 iterations after it was superseded. With the links switched off, the test in
`tests/files/test_programs.py` fails.

## Damaged files
`tests/fuzz/files_fuzz.cpp` ran 10.1 million inputs in 30 minutes under ASan and UBSan and found nothing.
But a mutated archive nearly always stops at its checksum, so that said little about the sparse readers. It
now also packs its input into a sound archive; 2.7 million more inputs found nothing either.

HDF5 is parsed by its library, which we only probed: of 2,500 one-byte changes to a small file, 530 were
refused, 4 crashed the process (the one that we traced, inside the library) and the rest were read. The
format checksums little by default, so some of those will have been read as other numbers.

A crashed worker looks like a bug in Tessel, and is retried. Trying the metadata in a child process first would miss damage
that only a later read meets, in a chunk's index or a filter. So the library now runs only in a forked child
(`files/quarantine.h`), which sends boxes back over a socket, and is given up after a minute of processor time. Of 1,856
one-byte changes to a compressed file, 430 were refused by the library, 3 crashed the child and were reported as damage, and
none crashed the reader. The price is two more copies: reading 800 MB from the page cache on 2 processes took 0.50-0.56 s,
against 0.32-0.53 s before (three alternating runs, on a busy machine). Shared memory would win that back, if a disk is ever so fast.

## NetCDF
It was first tested with a lookalike made by h5py, which hid two things that files from the real library showed. Their dimensions are
datasets too, so "the file's only array" never applied. And packed or missing values were read as stored: -32767 for a
gap, or a temperature as hundredths of a degree from an offset. The manual said so, but it was a wrong answer in silence. They are now
unpacked, with the same bits as the `netCDF4` package gives.
