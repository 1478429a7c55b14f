# Knowing an input's format, and reading NetCDF-3 and tables

## The problem
A NetCDF file named `.h5` gave its packed integers, with status 0. A float64 `missing_value` among float32s was data. Five of five published
earth models were NetCDF-3 and were refused, and no table of picks could be read.

## Contents or name
`signatures.cpp` decides for every input. The name still decides in three places.
- SEG-Y and Seismic Unix have no signature.
- Raw numbers may begin with `CDF\1` or `PK\3\4`, so a layout after the colon wins over a signature of four bytes.
- NetCDF-4 is HDF5 with marks (`_NCProperties`, or in older files marks on dimensions). Without any, `scale_factor` may be NetCDF's or its author's own, and
  h5py and netCDF4 disagree. Always or never unpacking would each silently change a working program, so `.nc` unpacks and `.h5` does not.

Wrong guess: that dimension scales and a `scale_factor` prove NetCDF. One of our tests makes such a file with h5py. The library also always tracks the order of creation, which tells them apart.

A format now depends on what a machine sees, so whatever chooses a collective asks rank 0. That adds up to three rounds to each read (not timed).

## Marks of another type
| Option | |
|---|---|
| Ignore them, as netCDF4 does with a warning | The bug |
| Refuse the file | Also refuses every file whose shorts carry a harmless 1e20 |
| Round to the stored type. If integers cannot hold the mark, refuse only a stored number that it may have become | Chosen |

## Libraries
gzip is zlib's. libnetcdf was not used: it loads HDF5 into every process, which [array-files.md](array-files.md) avoids, and the classic header takes about 130 lines, after which the
existing strided reader gives each worker its box. No CSV library was tried: the work is in finding the header, the separator and the decimal mark, and in starting in mid-file.

## Tables
Of 63 ways of saving one table, 44 gave its result, 13 were refused, 5 changed a value on purpose, and one was silently wrong: a last row of totals, which is now refused.
A table gives way to a binary file of the same name, because users have converted theirs and kept both.

Whole runs on 2 cores of a busy machine, once each, with sums checked against NumPy:

| Input | Seconds |
|---|---|
| CSV, a million rows of four columns | 0.27 |
| The same through gzip | 0.75 |
| NetCDF-3, 12 million float32s, masked and widened | 0.22 |

Each worker counts all of a table's lines. Sharing that count needs a reader that knows its team, and is the next step for tables of gigabytes.

## The norm in lsqr and lsmr
The papers estimate |A| by adding a term in each iteration, so on a long run the estimate passes even the Frobenius norm, and the least squares are claimed too early.
The largest |A v| seen is a true lower bound. On the case that showed it (107 unknowns, condition 1e7), `lsmr` no longer claims them, and ends after 39,620 iterations.
The other solvers compare with |b| or a first gradient, which do not grow.

## MATLAB, miniSEED and SAC
| Format | Read by | Why |
|---|---|---|
| MATLAB before 7.3 | matio, in a sandbox | It loads HDF5, and parses strangers' bytes. We test the variable's length and zlib's checksum ourselves, and do not count on it for that |
| MATLAB 7.3 | Our HDF5 reader, with the dimensions reversed | Through matio it would pass by the gate on linked files, and each worker would hold all of it |
| miniSEED | libmseed 2.19, in a sandbox | It decodes records. Placing them in time is ours, since a gap must be an error or a value that the user chose. It only logs a failed Steim check, so we read its log |
| SAC | 100 lines of ours | Debian has no library |

matio can read a slab, but a compressed variable would be inflated from its start for each. So each worker decodes the whole once. The slab was not built.

They were compared with SciPy (also on the files that MATLAB wrote for its tests), hdf5storage, sac2mseed and mseed2sac. [Recorded files came later](public-files.md).
The footer of SAC 7 and SEG-Y's extension 1 are tested only on files that the tests make. hdf5storage 0.1 reverses the shape of an empty array; a file from matio showed that we need not.

A float32 written with the fewest digits, -8180750000, was refused by our own reader as an integer that no float32 equals. Those above 2^24 now get an exponent.

## Slurm
The default was the smallest node's CPUs on each: 2 for `6,1`. The coordinator could already deal unevenly, for `--slots`. Now the submitter asks `sinfo` once whether a CPU is a core or a thread,
and tells each node its room through the environment. Having each node ask would be 2,000 calls to the controller. Room only spreads workers, and never lets a job go on with fewer machines.

A real Slurm 22.05 showed two things that a stand-in for `srun` could not. A heterogeneous job has `SLURM_MEM_PER_NODE` only with a suffix for each part. And a node that died in the job's first half second was
never started again, because the keeper learnt names only by seeing them. It now has them from the allocation.
