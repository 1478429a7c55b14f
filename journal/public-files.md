# The readers against public files, and against their libraries' speed

## The problem
The [new readers](input-formats.md) had met almost only files that our tests made, and had never been timed beside what users would otherwise call.

## The same values
The files are those that each library ships for its own tests: ObsPy 1.5.1, segyio 1.8.3, Debian 12's SciPy, netCDF 4.9.0 and pandas 1.5.3, with Matplotlib's sample tables. None is in this repository.
Every numeric variable, channel or column was compared exactly, with each length left as `?`.

| Format | Files that the library reads | Equal at first | Equal now | The rest |
|---|--:|--:|--:|---|
| miniSEED and full SEED | 112 | 98 | 107 | Two are damaged, and ObsPy drops their last bytes. One does not state its encoding. Two have a space or a non-ASCII byte in a channel's name, which ObsPy drops, so its name for that is refused |
| SAC, with all numeric headers | 17 | 17 | 17 | |
| SEG-Y | 33 | 33 | 33 | Of 26 cubes, one is a single line, whose two dimensions segyio gives in the other order. One header of a little-endian file differs: we give -10 for `scalco`, and segyio -589825 |
| Seismic Unix | 5 | 5 | 5 | |
| MATLAB | 57 | 54 | 54 | In two, matio cannot read the variable's name. One has four fields of one name, and we reach only one |
| NetCDF-3 (455 variables) | 14 | 12 | 14 | Two variables are float32s with a float64 scale. They equal netCDF4's under NumPy 2; NumPy 1 rounds them to float32 |
| CSV (807 columns) | 48 | 47 | 47 | Its header is a cell short, and we say so |
| Plain numbers, against `loadtxt`; 47 through gzip | 102 | 102 | 102 | |

Every failure was a refusal. Those mended were full SEED volumes, the last record of old files whose records state no length, and a NetCDF name with a zero byte after it.

Saving samples again in 273 ways (CSV, tabs, spaces, plain numbers, Matrix Market, parameters and lists) showed one silent misreading: plain numbers with a separator after each row got a column of NaNs.
That looks the same as a last column with no values. Refusing both was the other option, but programs that print `"%g,"` are common, and an empty column is not.

## Read again
After the readers were made stricter, the files were compared again in the same way. ObsPy 1.5.1 was built from its repository, and the other libraries were Debian 12's.
A miniSEED channel with gaps was compared piece by piece, through `from=` and `seconds=`.

| Format, and whose files | Files that the library reads | Arrays | Files that are equal |
|---|--:|--:|--:|
| miniSEED and full SEED, ObsPy's | 112 | 192 | 107 |
| SAC with its numeric headers, ObsPy's | 17 | 1,513 | 17 |
| SEG-Y, ObsPy's; and segyio 1.8.3's, with all trace headers and the cubes | 33 | 85 | 32 |
| Seismic Unix, likewise | 5 | 7 | 5 |
| MATLAB, SciPy's | 57 | 82 | 54 |
| NetCDF-3, netCDF 4.9.0's and SciPy's | 11 | 429 | 10 |
| NetCDF-4, netCDF 4.9.0's | 18 | 2,204 | 15 |
| Plain numbers against `loadtxt`: ObsPy's, and those of Debian's packages | 116 | 116 | 116 |
| CSV against pandas: Matplotlib's, and the other tables on the machine | 42 | 88 | 35 |

**Not read again:** pandas's own CSV files, since its repository was too large to fetch and Debian's package leaves them out. [Tables that R wrote](tables-line-by-line.md#what-r-itself-wrote) took their place.
And only 11 NetCDF-3 files were found, where the first reading had 14; it had not listed them.

It found [ten files that were refused needlessly](bugs/public_files_needlessly_refused.md), which are now among the equal. These are all the others:

| Case | Who is right |
|---|---|
| `scalco` of a little-endian file | Tessel. The bytes are `f6 ff`, and segyio's own `header[0]` gives -10. Only its `attributes` gives -589825 |
| The cube of one crossline | Tessel keeps inlines by crosslines. segyio does not agree with itself: `from_array` of the shape (4, 1, 5) comes back from `cube` as (1, 4, 5) |
| SEG-Y formats 6, 9, 10 and 11 | Tessel: they equal the survey that they were made from. segyio 1.8.3 does not know them, and gives other samples |
| SEG-Y format 4, and an unstated number of text headers | Refused. segyio 1.8.3 opens both, but has no rule for either |
| Two damaged miniSEED files | Still refused. ObsPy drops a part of them |
| A channel with a byte in its name that is not ASCII | It is read. Only ObsPy's shortened name for it is not known |
| Two files whose records overlap and disagree | ObsPy gives two traces for one time, which one array cannot hold. That stretch is refused without `fill` |
| Two MATLAB files with tags that the format does not allow | Still refused, since matio cannot read them. [One gave zeros](bugs/matlab_name_in_utf_8_gives_zeros.md) if it was not asked for by name. |
| Four fields of one name | Unchanged. SciPy makes up names for the others |
| Two float32 variables with a float64 scale | Tessel. NumPy 1 rounds them, as above |
| A NetCDF-4 variable that was never written, with filling off | Tessel gives zeros, as h5py does. netCDF4 gives whatever was in its memory |
| Two files with the largest 64-bit integers | Refused as `f64`, which would round them |
| Four of NumPy's tables | Tessel. They have `#` comments, which pandas takes for rows |
| Two tables with short rows, and one with a quote that is not closed | Refused, by the line. pandas reads on without a word |

## A third reading
This followed the [new rule for units](tables-line-by-line.md#the-line-below-the-header), with the same libraries. Files that were made to hang or crash a reader were left out.

| Format | Files that the library reads | Arrays | Files that are equal |
|---|--:|--:|--:|
| miniSEED and full SEED | 106 | 181 | 103 |
| SAC, with its numeric headers | 16 | 1,423 | 16 |
| SEG-Y; each trace header of segyio's counts as an array | 33 | 2,373 | 32 |
| Seismic Unix, likewise | 5 | 147 | 5 |
| MATLAB | 57 | 82 | 54 |
| NetCDF-3 | 10 | 424 | 9 |
| NetCDF-4 | 15 | 2,199 | 12 |
| Plain numbers | 100 | 100 | 100 |
| CSV | 36 | 73 | 31 |

Each of the 16 others is a case of the table above. pandas's own files were again not read, since its repository is still too large to fetch.

Samples of each text format were also saved again in 370 ways, some with a line of units. None was misread, beyond the empty last column above.

## Speed
Processor seconds, the best of three, on a busy machine. Ours is the whole command on one process: it reads the file into `[0..?]` and adds it up. The library's is the same inside a running Python. Sums agreed.

| File | Before | After | Library |
|---|--:|--:|---|
| NetCDF-3, 16 million float32s | 1.19 | 0.18 | netCDF4 0.05 |
| MATLAB, the same | 0.90 | 0.27 | SciPy 0.07 |
| MATLAB, compressed | 5.01 | 1.06 | SciPy 0.41 |
| miniSEED, a day at 100 Hz | 1.44 | 0.43 | ObsPy 0.13 |
| SAC, the same | 0.03 | 0.03 | ObsPy 0.04 |
| Seismic Unix, 16 million samples | 0.04 | 0.04 | ObsPy 0.19 |
| CSV, 2 million rows of five columns | 0.94-1.22 | 1.20-1.30 | pandas 0.69-1.07 |
| The same with two `f32` fields | 1.74-1.87 | 1.02-1.50 | pandas 0.67-1.00 |
| The same through gzip | 3.7 | 3.8 | pandas 1.1 |
| Writing its four numeric columns | 0.57 | 0.67 | pandas 5.0-7.0 |

| Change | Gain by itself |
|---|---|
| Convert and mask in the narrowest type that is exact, and not in `long double` | All of NetCDF's. By the profile, a third of miniSEED's |
| Decode no values to measure a `?`. A file was decoded twice for each dimension | Compressed MATLAB 5.0 to 2.7, and the rest of miniSEED's |
| Nor to ask whether it is sparse, which was asked twice | 2.7 to 1.06 |
| A number of up to six digits is a good `f32` without printing it back | The `f32` row |

Remembering a file's shape by its dates would serve tables too, but [dates can miss a change](inputs-by-what-was-read.md), so that was not built. A gzipped table is still inflated seven times.

Wrong guess: that matio's header always has the variable's shape. For a sparse matrix of version 4 it has that of the list of entries. Our tests passed, and a second run on SciPy's files found it.

## What a new user could not do
- **Take the P picks of a table.** Text is no element of an array, so a column of phases was out of reach. `:phase=P` now chooses rows. Numbering the names of stations, and reading dates, were not built.
- **Raise the limit of a job under Slurm.** On the login node the job's command named no machines, and was refused as a job without checkpoints. And a requeue would have repeated the first `--set`.
  A requeued command now leaves out the values that the job has had before. Leaving out all would lose the change of a new submission that is requeued before it starts.

## What worked as the manual says
`pip install git+file://`, into an environment and with `--target`, and from there the first inversion. `scripts/build` and `scripts/demo` in a minimal Debian 12. The job that 0.1.0 stored resumed at iteration 353, and gave its four hashes.

Ten stored programs were exported by their own build and by a later one, and every file that both wrote was the same. The later one lacked only `cg.p`, in two. It gave all of the main job.
