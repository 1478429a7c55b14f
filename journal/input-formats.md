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

## Slurm
Workers are spread evenly, so the default is the smallest node's CPUs on each: 2 for `6,1`, where it was 12. Using all 7 needs uneven placement, which is not built.
