# The file system at 64,000 workers

**Problem.** [The model](the-whole-command.md) gave 0.3.0 four minutes on 2,000 machines, of which 150 s were opens and forced stats. Each worker took an input's stamp three times a reading, opened it five times,
and before each of those asked the server about every folder on the path. The matrix was read for its hash, for its checksums, and to be parsed. Every output was read back for its hash.

## What was done
Seconds are modelled, at 50,000 requests a second and 50 GB/s. The counts are measured, with files four folders deep.

| Change | Count before | After | Seconds before | After |
|---|--:|--:|--:|--:|
| One worker of a machine takes the stamps, and each worker opens an input once (`HeldFile`) | 109 requests a worker | 2, and 42 a machine | 140 | 4.2 |
| An output has a writer for each megabyte, and is not opened again to be hashed | 8 a worker | 1.75, and 3 a machine | 10 | 2.4 |
| A sparse `.npz` is hashed from its directory, and its checksums are tested as it is parsed | Read 3.26 times | 1.17 | 3.4 | 1.3 |
| Writers hash what they write, in parts that are cut at the hash's chunks | 100% read back | 4% | 6.4 | 3.3 |

The last 0.17 and the 4% are headers and directories of the small files that were counted, and would be far less at full size. No time was measured on a real parallel file system, since we have none.

## Why the protections hold
- **Stamps.** A machine's workers share one client, so one look renews its cache for all. The others open the file only after the round that follows that look.
- **The matrix's hash** was already the list of its members' checksums, mixed with any mismatch. So for an intact file it is the same number, and stored jobs keep it. A mismatch now shows in the reading.
  If the job has read the file before, it is then hashed the old way, so that a change is still a refusal (75) and a first damage a mistake (1). Measuring a `?` tests only the `shape` member.
- **An output's hash** is the same sum over chunks. It is now of what the program gave, and not of what the file system kept, so a later check also finds a server that mixed two machines' pages.

## Options not taken
| | |
|---|---|
| A process-wide cache inside `open_input` | It would cover HDF5 too, but a duplicate shares its position and its locks with whatever library gets it |
| Probe the draft from each machine's first worker only | Tried. A unit test hides the folder from workers of one machine, so each writer probes |

## The second round
Opens were still 6.6 s, and a dense input was read twice.

| Change | Count before | After | Modelled gain |
|---|--:|--:|--:|
| Only rank 0 asks about each folder. A machine whose cached names give the same stamp has the same file; if any differs, all ask | 42 requests a machine | 11 | 1.2 s |
| The first worker hands its descriptor round, over Unix sockets whose other ends it has checked | 2 a worker | 0 | 2.6 s |
| Beyond 512 workers a file has one writer or reader for each machine | 64,000 writers | 2,000 | 2.2 s |
| Chunks are hashed as they are read. On several machines, if tiles have short rows, a few workers read long runs and deal them out | `.npy` and HDF5 read 2.0 times | Under 1.2 | 3.2 s for a dense model of 160 GB, which the main job lacks |

The hash is the same number as before, so stored jobs keep it. It is now of the bytes that were parsed. The third change cannot be counted on one host, so the model repeats its rule.

- **A reading that fails** may have met a changed input, which is a refusal and no mistake. So the input is then hashed the old way, and read once more.
- **A `?` reads only a header,** and would have forced the hash before the reading. It is now left to that, if only declarations and other readings come between. Before any other step the input is measured again and hashed.
- **Our wrong guess** was that those two changes would do. The test still counted two readings, since a layout is settled between the `?` and the `input`; and an open for each worker, since each looked whether the file had checksums.
- **It landed with a wrong answer, and stayed so for 40 minutes.** Dealing out filled only tile 0 of a replicated array, so on several machines the main job's `latency` shape computed with garbage, with status 0.
  The new tests had only a grid, and the main job's own tests had not been run. One now compares seven uses of an input with one process.

## What is left
- On one machine, tiles with short rows still read the file twice, the second time from the cache. So do SEG-Y, Fortran's order, and HDF5 records and packed variables anywhere. Each reader of HDF5 opens it by name, with a look at the path.
- Workers that share a descriptor share its read-ahead. What that costs on NFS or Lustre has not been measured, nor has the time of any of this.
- An HDF5 output is hashed by rank 0 alone. A compressed `.npz`, which is SciPy's default, is inflated by each worker from its start.
- **Stripes on Lustre have met only a mock.** An output of 1 GiB or more asks for a server for each 256 MiB, by the call that MPI-IO uses, whatever its folder's default. If that is refused, the file is made as before.
- Small outputs now have one writer, so only large ones, or `TESSEL_LOW_THRESHOLDS`, put two machines in one page of NFS.
