# Release 0.3.0, case by case

The [changelog](../CHANGELOG.md#030) has these by feature. Later releases have overturned some of the steps.

## Results to compute again

Release 0.2.0 could get these wrong, with status 0.

**Programs and solvers**
- A formula with a tuple of records in it, such as `(u, v) += dt * (v, a)`, `(m[i], n[i])` or `(u, v) = rotate(u, v)`: the two levels were exchanged.
- A tuple, or a constructed record, of arrays over different regions of equal size, if a part was then read without subscripts: it was read along the wrong dimension.
- A generic function that was given a record, if under `[R]` it used `shape(R)`, `low(R)`, `high(R)` or `size(R)`, a reduction or a call that takes the index, or a mask that a call changes.
- `.0`, a subscript or a pattern on a result for each field, such as `moments[R](y).0`; weights whose names were not in the record's order; and a window that a function of the record placed.
- A scatter whose key is a record: only the last field counted.
- A statement in which a call changes a record that the statement also reduces, or an array that it scans. A call among the arguments of a function for each element could also be made once for each field.
- A default, a parameter's type or a function without a name, if the top level had a name that it uses, such as a parameter's.
- A parameter or a record's field that is declared `sparse`, if it was given an array that is not, and its zeros met a NaN or an infinity.
- A compiled loop that fills a table by diagonals, under `border clamp`, `wrap` or `reflect`.
- The `residual` of a damped `lsqr` or `lsmr`, and what `watch` got: both included the damping. The history of `cg_many`, `lsqr_many` or `lsmr_many`, whose k could run ahead.
- `lbfgs`, if its tolerance was tightened after it had converged. `dot_product_test` on records, tuples or complex arrays, which could pass a wrong transpose.
- Any program that was ever built with a `TESSEL_CXX` that defaults to fast math: later runs took its kernels from the cache.
- Formulas in which a tuple of arrays and numbers, such as `(a, 5)`, met a record that has a number, or an array of fewer dimensions, among its fields. That field was stretched over the region of `a`, and a reduction counted it many times.
- Results of `[i in region_of(m)] y = f(m, i)` for a record `m`, if `f` has a reduction over the record that uses `i`. It added the fields together. So did `[i in R] y = f(w, i)` in a generic function, for a record `w` from outside it.
- `sum[i in region_of(m)](cell(i))` with `fn cell(k) = m[k]`, if the call stood in a tuple or the fields had no names. Each cell counted once for each field.
- With an index `i` of a record's regions: a reduction of `f(m, i)`, if `f` names the record's type; one of a call that is given two such indices; one over a second record that reads `m[i]`; and `sum[i](...)` with a whole reduction inside.

**`each` and sparse arrays**
- An `each` that ran more than once, if its members shifted an array by a `param` or a variable. From the second run on they could read the wrong elements.
- A stencil over a sparse array, on two tiles or more, in a program that also rebuilds a matrix over the same region. Values at the tiles' edges could be wrong.
- An `each` whose members built their own sparse matrices. Only the last bits are affected, and they differed between reruns.
- An `each` with `--checkpoint off`, if the machines had differing copies of an input that its members read.
- A job that was stopped inside an `each`, and resumed after you had replaced a file that a member had already read. It used the old file, and did not refuse.

**Inputs**
- Results from a table in which a cell had a wanted column's name, or a legend, title or unit had as many words as the columns. Columns were empty or exchanged.
- Results from a table with a sign in a name (`t*` for `t`, or the filter `quality!=bad`), a comma in a name above decimal commas, R's row names, or joined headers in another order under a row filter.
- Results from a table with rows of only separators, rows that start with `#`, ditto marks, a first cell such as `#DIV/0!`, zero bytes, or a damaged gzip member. Rows were dropped.
- Results from a table with a row of totals or means, or pandas's header `0,1,2`, which were read as rows; with integers above 2^53 read as `f64`; or from an Octave text file of several variables.
- Results from a NetCDF variable that was declared as integers and has a scale, an offset or missing values; that holds xarray's NaT; or that overlaps another in a NetCDF-3 file.
- Results from a file's only dataset, where it stood in for a broken link or for another input; or from an `.npz` with a damaged name.
- Results from miniSEED with a drifting clock or nearly equal rates, with a pattern that also matched a station's name, or with `fill` and a `from` such as `2020.046`.
- Results from a MATLAB 4 sparse matrix that was not sorted by columns, a logical matrix that stores false, a variable that was appended twice, or one whose name is tagged as UTF-8.
- Results from a SEG-Y file of one crossline that was read as a cube with `iline=` or `xline=`.
- Runs with a misspelt name in their `--params` file.
- Calls from Python with a DataFrame for records in another order, with a COO matrix of a narrow type and repeated entries, or with bytes, commas or a list in a string parameter; and resident jobs that read a replaced, damaged `.npz`.
- Results from a matrix that pandas or R saved with its rows' numbers and its columns' names, if its width was a `?`. Those numbers were its first column. Labels such as `,5,10` were its first row.
- Results from a table with a heading, a footnote or an unlabelled total that a spreadsheet had padded with separators. These were read as rows, as were repeated subtotals, and the index's name below pandas's header of two levels.
- Results from a table with a line of units that had none, or `1`, for the columns that were read, or that had a wanted column's name, as `K` may be. And from plain numbers below a first row such as `lost,lost`, which was dropped.
- Results from a table between tabs in which a row began with an empty cell and `#`, or which had `1.250` for 1250 beside decimal commas. Results of a parameter that was a member of a Python `Enum`, which arrived as its name.
- Results from several miniSEED channels whose samples lie just half a sample from `from=`. They could be one place apart.
- Results from an uncompressed MATLAB variable, or a miniSEED record, whose header was damaged. Other bytes were read as its numbers, or the record was dropped.
- Results from a NetCDF-3 file in which damage gave two variables one name.

**Outputs and paths**
- A job, or a member of an `each`, that read an HDF5 or NetCDF file after writing to it may have got another dataset, old values, the last run's result from `--output`, or a fill value in place of NaN.
- `glob` counted a job's directory and `*.replaced-*` files. `exists` and `glob` missed an output that was spelt through `..` or a link, and a resident job found outputs that had been removed.
- `input model` read an earlier run's `model.npy` in place of an edited table, or a machine's table in place of the submitter's `.npy`.
- Every SEG-Y output stated an interval of 4 ms, and a SEG-Y file that was written over lost its headers.
- A write to an `.npz`, or to an `.npy` of several arrays, removed its other arrays. A write to a table, or to records, removed the columns and rows that the program had not read.
- NetCDF outputs: a new variable on a square grid may have its dimensions exchanged; integers outside a valid range became data; a new value such as 255 became missing; xarray reads numbers that replaced a mask as booleans.
- On NFS, a run within a minute of another machine's change may have read the old file, missed a new one, or written into a folder that had been moved. Runs that added to one HDF5 file at once may have lost datasets.
- On NFS 4, check who can read outputs that replaced a file with an access control list: they were opened to the file's group.
- A job that read a part of a file and wrote it back, with `at`, a row filter, `skip=` or only some fields, lost the rest of that file. That holds for every format.
- A job that made a NetCDF dimension longer read the file's other variables at their old length.
- `.npz` and `.mtx` files were written and read with 0 for -0, which changes `atan2`, `1 / x` and complex roots.
- An HDF5 enumeration that was written over lost the names of its values, and a resizable dataset became fixed.
- A run with `--interpret` that failed may already have replaced its input, so that running it again updated it twice.
- Without a shared directory, a member of an `each` that read back its own update of a table, a SEG-Y file or NetCDF integers may have got other columns, no headers, or a fill value in place of NaN.

**Stored jobs**
- A failed job that a tunable mended, a job that went on with `--accept-older` and a change, or a killed job on one machine that went on with a change: files and datasets of the iterations taken back stayed among the outputs.
- A job whose directory was copied and run, or restored from another backup than its scratch, or that was given `--accept-older` twice: it may have the other history's values or lines.
- A job on one machine that replaces its own input, if its command was given again after it had finished or was killed at its end: it was applied twice.
- A finished job whose limit was raised, if another loop with iterations follows that loop: no iterations were added.
- A job whose command was given again after a library changed on `LD_LIBRARY_PATH`, a dataset changed in a file that the job also wrote, an input of a failed job was replaced, or a `param` changed in bytes that are not UTF-8: the old answer came with status 0.
- A job on one machine with a changed tunable that was requeued, or run again after it had finished: it went back to the old value.
- A job whose output directory was restored while it was stopped may lack files. A log that was written while an NFS server was full may have zero bytes in place of lines.
- An export of a job that went on with `--accept-older`, if its old archive came back; and a job into whose inputs' folder an export was written.
- A task of a Slurm job array that replaces its own input: another task's requeue may have run it twice. A job that was submitted anew to set a tunable back, and requeued at its start.
- A finished job on one machine that replaced its own input, if its command was given again with another option or build: it was applied twice.
- A job on one machine that looks for its own outputs with `exists` or `glob`, or whose pattern for inputs matches them, if it was run again.
- A job on one machine that made a NetCDF dimension longer, if it was run again: it read its inputs along that dimension with padding.
- A finished job whose raised limit ends a loop inside its iterations, or an `each`, or reaches its loop through a `let` or a `break`: it got no more trips.
- A member of an `each` that read a dataset through an HDF5 external link, after a member had written to the linked file: it got the old values. That is now refused, as it is outside an `each`.
- A failed job that went on with a mended input: files that only the bad input had caused stayed among the outputs, unmentioned.
- A requeued batch script that gives its job several `tessel run` commands with different values of a tunable.
- The log of a job over whose directory a backup was unpacked, or that was mended with a tunable after printing over 4 MB between two saves.
- An export from a backup of a job's directory, made while the original was in its place: it may have the original's later values.

## Upgrading from 0.2.0

| Programs and solvers | What to do |
|---|---|
| `(a, b)` is two arrays if their regions were declared apart, even with equal bounds, and also inside a formula. `print` or `sum` of it is then refused | Write its type, as in `let pairs: [R] (f64, f64) = (a, b)` |
| A use that could be meant for a record's fields, or for the tuple that each has, is refused: `min_at[R](m).0`, `top_k(2)[R](m)[0]`, `m[1] == m[0]`, `sum((m, m * m))`, `sum[c in R](m * c)`, `(u, v) = rotate(u, v)` | Pick parts by name, or write the formula for each field |
| A tuple of records, such as `sum[R]((m, n))`, has the tuple's parts outermost | Write `.0.vp` for `.vp.0` |
| A tuple that meets a record must have its number of fields, and any names in its order | Reorder or complete it |
| In a generic function that is given a record, `size(R)` under `[R]` is refused. A reduction or a call that uses the index stays within that field, and a call that has only elements and sees the whole record is refused | Write `size(region_of(x))` for one field. Compute totals of all the fields first, with `let` |
| A constructed record's fields have the declared border and storage, and not their arguments' | Declare the border in the record |
| A `sparse` parameter of floats copies an array that is not declared `sparse`, and refuses it if `inout` | Declare the array `sparse` |
| A default cannot change a parameter that is not `inout` | Make the call before, and pass its result |
| A damped solver's `residual` is the norm of `b - apply(x)` | For the old figure, take `hypot(residual, damping * norm(x - guess))` |
| `--trap-nan` also stops at a computed NaN that becomes an integer or decides a comparison, and at one that a library function returns, that C puts in a row, or that a member adds to a total | Guard the formula with `is_nan` |
| A compiler that insists on inexact arithmetic is refused | Name another in `TESSEL_CXX` |
| After `let t = (a, 5)`, `record * t` is refused if a field of the record has fewer dimensions than `a` | Write the type: `let t: ([R] f64, f64) = (a, 5)` |
| With `x: [R] T` and `w: [S] T` given records over the same regions, a reduction over `S` that uses an index of `R` is refused | Declare both over `R`, or reduce each field by itself |
| `[i in R] y = sum[j in D](x[i] * d[j])` is refused if `x` and `d` are records over different regions | Take `x[i]` out of the sum, or write it for each field |
| In a reduction over `region_of(m)`, a call that gives a whole cell of `m` is refused if it stands in a tuple, or the fields have no names | Write `m[i]` |
| `size(x)` of a record is refused in a function that is given an index of one of its fields, as it is under `[R]` | Write `size(region_of(x))` for the field, or name the total outside the function |

| `each` and sparse arrays | What to do |
|---|---|
| With checkpoints, members are saved every 25 of their own iterations, and every 25 finished members | If that is slow, give tiny members more work each, and write a member's time loop with `for` |
| Sparse products inside members may differ in their last bits | Nothing |
| A `saved` event may repeat the last one's iteration, once a period | Scripts that read the events must accept that |
| An `each` of over 256 members may count one more iteration | Nothing |
| If no directory is shared, a job whose submitter and nodes were all killed now waits for all its voters | Bring them back, or add `--accept-older`, which takes the latest checkpoint within reach |
| A process of an `each` that has 50 or more of them, or inner loops, waits for a save after each member | Give short members more work each |
| If the machines do not share the job's directory, and most nodes were restarted, the job waits until all its machines are back | If one is gone for good, give the command again with `--accept-older` |
| A long loop without arrays is now saved as it goes, so it may add to the count of iterations | Nothing |
| Sums with a sparse matrix whose nonzeros crowd in neighbouring rows or columns may differ in their last bits. So may those of a large array that a loop with a tunable limit fills | Nothing |
| A `--set` of a tunable no longer decides whether an array starts sparse | If a short trial is refused for memory, declare that array `sparse` |

| Inputs | What to do |
|---|---|
| An array of integers gets a NetCDF variable's values, and a missing one is an error | For the stored numbers, write `model.nc:vs,stored` |
| A line of a table that can be read in two ways is refused. That includes a first row `0,1,2` that 0.2.0 wrote | Add the [option](../docs/formats.md#tables) that the message names, such as `:header=none` |
| Signs in a column's name count, so `Event #` is not `event` | Rename the column |
| A file's only dataset does not stand in if it has another input's name, or if another input is bound to that file | Name it, as in `vs.nc:vp` |
| A name in `--params` that the program lacks is refused while any parameter is left at its default | Correct it, or add `--shared-params` |
| A `*` in a miniSEED channel stays between two dots | Write `IU.ANMO.*.*` for a station |
| A miniSEED stretch, or several channels, whose clocks drift by a sample are refused, and so is a stretch on none of the recording's days | Add `fill=nan`; correct the date |
| Bytes after a gzip file's last member are refused | Unpack it with `gunzip` |
| A DataFrame fills records by its columns' names | Rename the columns, or pass `frame.to_numpy()` |
| In a notebook, only an `output` becomes a variable | Replace `write m to "m.npy"` by `output m` |
| A table of plain numbers whose header has no name for the first column is refused | Add `:row_names=skip`, or `:row_names=none` for the old reading |
| A first line such as `,5,10` above plain numbers is refused | Add `:header=numbers,row_names=skip`, or `:header=none` for the old reading |
| A table whose header could be a title, a legend or a row is refused | Add `:header=lineN`, as the message says |
| `1.250` is refused in a table whose other columns have decimal commas | Add `:decimal=point` |
| A table's first row is refused if it has no number, and a flag or an unknown unit where others have numbers, as in `north,,M` | Add `:empty_rows=nan` if it is a row, and `:units=line2` if not |

| Outputs and paths | What to do |
|---|---|
| A new SEG-Y file states no sample interval | Give it in microseconds: `write d to "d.sgy:dt=4000"` |
| A write over a SEG-Y file keeps its headers, and is refused if the shape differs | Remove the old file if you do not want them |
| A write over a `numpy.savez` archive is refused, and so is a job's write to one `.npz` under a second name | Use an `.h5` file, or a file for each array. Write one array by one name |
| A write over an input whose format is not that of its name is refused | Write to another file |
| `--bind model=PATH` is refused if `model` is an input and an output, and `--output` names another directory | Write `--bind input:model=PATH`, and add `--bind output:model=PATH` to replace the file |
| Two outputs cannot be bound to one place | Give each its own |
| `model.csv` beside `model.npy` is refused if the `.npy` is older, or is the program's own output | Remove one, or bind the input |
| A dataset that the job has not written is read from `--input`, even if the job has written others of that file | Give its path from `--input` |
| A file's only dataset no longer stands in once the job has added another | Name it, as in `model.nc:vp` |
| Wildcards pass over job directories, `*.replaced-*`, `unpublished-*` and `*.h5.pieces` | Spell that word in the pattern |
| A write over a file that the job read is refused if it lacks a column or field, or what a filter, `at` or `skip=` left out | Write to another file |
| Records that are read and written back as tuples keep their names, in place of `f0`, `f1` and so on. Records that were read by name cannot be replaced by a tuple | Use the file's names |
| After a job has made a NetCDF dimension longer, it reads all variables at that length. A member of an `each` may not read one that an earlier member made longer | Read them before that write |
| An HDF5 enumeration takes only integers that it has names for, in its shape | Write to another name |
| An `.npz` or `.mtx` output may list some -0 among its entries | Write `A + 0`, or call SciPy's `eliminate_zeros` |
| A `*.replaced-*.h5` that nobody has written to is removed after five minutes | Rename it to keep it |
| A report in the job's directory is private | Name another place with `-o` |

| Stored jobs | What to do |
|---|---|
| In a rerun, `glob` and `exists` [may pass over the job's earlier outputs](../docs/operating.md#what-the-command-may-change). Where that is in doubt, it is refused | To build on those files, use another `--job`. To compute one again, move it away |
| A finished job's command only shows the log if all its outputs stand. It no longer repeats the end, and on one machine no longer runs again | To run it again, remove the job's directory |
| A command for another job, or with `--checkpoint off`, is refused while the directory holds a restart point | Undo the change, choose another `--job`, or remove `DIR/restart.point` |
| A restart point of 0.2.0 is refused, since that release kept no build for it | Finish the job with 0.2.0 |
| A copy of a job's directory is refused while the original is in its place, also if the job has finished | Remove the original, or start afresh with another `--job` |
| A job whose output directory was put back, and lacks a result, ends with status 75. Until it ends it keeps a hidden `.tessel-*-count` there | Give the same command again |
| A change to a tunable that ends a loop before a finished job's last makes the job run from the start | Nothing; or export the job first, and begin another from that |
| After a kill, a change on one machine follows the last printed line and file, and not the restart point | Nothing |
| A job's directory has format 2: facts' names end in a checksum, and `job.json` and `log.length` have one | Update any tool of yours that reads them, and do not edit `job.json`. Directories of format 1 are still read |
| [`tessel.sbatch`](../examples/slurm/tessel.sbatch) requeues only its own task, and also after a preemption with a grace time | Copy it anew |
| After a requeue, a script's command is refused if a later one has given the job other values of its tunables | Have the script [skip the commands that have finished](../docs/steering.md#changing-a-limit-or-a-tolerance) |
| `tessel clean PATH` is refused if another job has been at that path since | Give the job's name, which the message shows |
| A restart point whose input or library has changed, or that is damaged, is refused | Undo the change, or remove `DIR/restart.point` to start from the beginning |
| In a job's directory on one machine, the same program and `param`s keep their tunables' last values, whatever the options | Set the default again, or remove the directory |
| A finished job on one machine that has tunables keeps its last restart point | Remove `DIR/restart.point` if you need the room |
| Changing only the limit of a loop inside its iterations makes a finished job run from the start | Raise the outer limit in the same command to go on |
| So does a limit that reaches its loop through a `let` or a `break`, or that bounds an `each` | Put the tunable in the range or the `while` of the last `iterate` |
| A change runs a failed job from the start if its last save is inside the trip or the `each` that failed. It used to fail again | Export the job first, if you want that save |
| A finished job with `--scratch` or `--archive` keeps its build | Remove its directory, or the folder of builds |
