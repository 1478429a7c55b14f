# Release 0.2.0, case by case

The [changelog](../CHANGELOG.md#020) has the steps that need action. Later releases have overturned some of the rest.

## Upgrade steps

1. **Finish any job that 0.1.0 began, with 0.1.0.** The new release refuses such a job, and leaves it untouched. If you no longer have the old installation, give the job's own command with `scripts/resume-0.1.0` in place of `tessel`:

       scripts/resume-0.1.0 run model.tsl --hosts @hosts --job job

   That [builds 0.1.0 from git](../docs/stored-jobs.md#upgrading) the first time. A new job needs another `--job` directory. Output files are not affected.
2. **Copy [`tessel.sbatch`](../examples/slurm/tessel.sbatch) anew**, so that a preempted job is archived.
3. **Give `--job DIR` to any job that should outlive its terminal.** A job without it now ends with its command.
4. **Compute again any `.npz` or `.mtx` output that several machines wrote on NFS.** It may have wrong entries. See also the other [wrong results that are fixed](#wrong-results-that-are-fixed).
5. **Run `tessel check` on your programs**, and look through [what behaves differently](#what-behaves-differently).

**Do not expect 0.1.0's last bits.** Many sums are grouped differently, as are variances, Fourier transforms, `lsqr` and `lsmr`. `x^2.0`, `x^0.5` and `x^-1.0` are now rounded correctly, and `hypot` and a complex `abs` are computed in another way, to within 1.25 units in the last place. They still treat infinities and NaNs as C does, and neither overflow nor underflow on the way.

## Wrong results that are fixed

- On NFS, `.npz` and `.mtx` outputs of several machines had wrong entries, and a small `.npy` output could end a healthy job.
- NetCDF's missing values and valid ranges were ignored if their type was not their variable's.
- A program whose lines end in bare carriage returns was skipped from its first comment on.
- After `let (x, y) = (a, b)`, with arrays over two regions that turned out equal, `y` without subscripts was read at the wrong index.
- In a call from Python, C or Fortran, a parameter's default missed a change that a later default made to it. Such a default now counts towards [the limit of three](../docs/calling.md#what-can-be-called).
- `moments` in `examples/tomography.tsl` lost digits of the variance if a tile began with an outlier. If you copied it, copy it anew, or use the library's.
- After a network cut, a machine that came back with an old disk could make a job go on from before its last save, and repeat iterations.

## What behaves differently

| In programs | What to do |
|---|---|
| `(a, b)` is two arrays, and not one array of pairs, if their regions were declared apart or differ in rank. That applies to arguments, and to values and results without a type. A use whose answer would change, such as `sum` or `print`, is an error | For pairs, write the type: `let pairs: [R] (f64, f64) = (a, b)` |
| The trips of a [private loop](../docs/language.md#loops-that-carry-a-dependence) no longer count as iterations. That affects a loop inside another plain loop, if it works along each index's rows or changes only a block's variables, and a block's `while` in which each index works along its own rows | Write it as `iterate` if it should be saved as it goes |
| A statement that skips a sparse array's zeros no longer looks for errors at them, such as a division by zero in a condition. No result changes | To find such errors, run a small case with `--interpret`, or write an `assert` |
| `lsqr` and `lsmr` take more iterations before they report that least squares can do no better | Raise `tolerance` to stop where they did |
| A `string` parameter refuses `null`, booleans, fractions and lists from `--params`, and `None` from Python | Put the text in quotes, or leave the parameter out |

| In files | What to do |
|---|---|
| **With checkpoints, a file appears at the first save after its write**, and not while `tessel run`'s machine is down | To see it sooner, lower `--save-period`. On several machines, pass an `extern fn` the array, since it may not find the file |
| **A file that the job has read is replaced only when the job finishes.** So is an existing HDF5 file that it may read. There are no hidden originals to copy back | To watch progress, or to keep a restart file of your own, write to another name |
| **Datasets that are added to a large HDF5 file appear in batches:** every ten minutes, at a stop and at the end. A refusal may come that late too | To see each at once, write a file for each |
| **An output that is overwritten or removed after it has appeared no longer gives status 75.** The job names it, and ends with 0 | To check a finished job's outputs, give its command again |
| A NetCDF-4 file is unpacked even if it is named `.h5` | If your program applied `scale_factor` itself, remove that, or declare integers |
| An input or an `extern` library is refused if the submitting machine has a different file at its path than the other machines have. Their libraries must be alike with `--checkpoint off` too | Copy it again, or remove the one that you do not mean |
| It is an error to read, through an HDF5 link, a file that the job has written | Read that file by its own name |
| Adding to an HDF5 file that is on a file server, or is another user's, may leave the old one as `NAME.replaced-*.h5` | Remove that if nothing else was writing |
| A run that is suspended while it adds to an HDF5 file keeps its turn, and other runs fail after a minute | Resume it or kill it |
| With `--pieces`, old pieces stay on machines that do not share the output directory. An output that the program may read is always written whole | Remove `NAME.h5.pieces` there before a new run |
| An abandoned job leaves a folder `.tessel-JOB-stage-*` beside its outputs | Remove it |

| In jobs | What to do |
|---|---|
| Under Slurm the default is a process for each core, and no longer for each hardware thread. A job that does not fit in its `--mem` is refused | Give `-n` to keep the old number, on which the last bits of sums depend |
| With `--job` on one machine, the same command goes on from a [restart point](../docs/operating.md#restart-points), and a run on several machines is refused | To start from the beginning, remove the directory or give `--checkpoint off` |
| A job claims scratch for two whole checkpoints at its first save, even if much of its state never changes | If it pauses for lack of room, give it the amount that it names |
| After SIGTERM a node stays until the job has saved | Send SIGINT to end it at once |
| A job chooses [when to save](../docs/operating.md#when-a-job-saves), and saves soon after a failure | Do not count on particular iterations in `saved` events |
| A job that saves [splits a long iteration](../docs/language.md#where-a-job-is-saved) at the loops inside it, so its events may count more iterations than your `iterate` has trips | Print your own counter if you need that |
| A job whose disks are all too small ends after `--pause-limit`, and no longer tries for ever | |
| Programs are compiled by `$CXX`, if that is GCC or Clang | Set `TESSEL_CXX=g++` to keep `g++` |

## New

**In the language**
- [`each s in Shots { ... }`](../docs/language.md#members-that-run-side-by-side) runs independent shots, sources or solves side by side, each on one process or on a team of them.
- [Tuples and records can hold arrays](../docs/language.md#arrays-in-tuples-and-records), and every solver takes one as its vector.
- Functions can be nested or unnamed, and [see their surroundings](../docs/language.md#functions-that-see-their-surroundings). `import ... as` lets two files use one name.
- [Strings](../docs/language.md#strings) can have values in them, and `split` makes a list of them.
- The library has [solvers for many right-hand sides](../docs/language.md#many-right-hand-sides), [`watch` and `dot_product_test`](../docs/language.md#stacked-systems-and-watching-a-solver), and [small matrices](../docs/language.md#small-matrices). `lsqr` and `lsmr` say so if they stall far from an answer.

**In files**
- [More formats](../docs/formats.md) are read: CSV and other tables of text, NetCDF-3, MATLAB, miniSEED, SAC, Seismic Unix, and SEG-Y with line numbers at any byte or with extra trace headers. Several may be gzipped. CSV can be written.
- An input's format is told from its contents, whatever its name.
- `glob`, `exists` and `lines` work through [a folder of files](../docs/files.md#a-folder-of-files). `input` and `?` may stand inside braces, and `from PATH at START` reads a part of a file.
- Machines that [share no directory](../docs/files.md#machines-that-share-no-directory) get their inputs from the submitting machine, and send it large outputs without storing them.
- Other programs may add to an HDF5, NetCDF or `.npz` file that a job reads.

**In looking after a job**
- `tunable limit = 100` is a parameter that [you may change](../docs/steering.md) while a job runs, when it resumes, or after it has finished.
- [`tessel export`](../docs/exporting.md) writes the variables of a running, stopped, failed or archived job.
- `tessel status` [shows](../docs/steering.md#seeing-how-it-goes) the running line, the rate and the last printed lines. `tessel report` draws the saved arrays of an unfinished job, and a stopped `--profile` prints what it has. The `finished` event has `work_imbalance`.
- [`--trap-nan`](../docs/steering.md#finding-a-bad-value) finds the first NaN, and `print` works for each element.
- `tessel explain` names the loops that use no vector instructions, and says whether a product and its transpose read the matrix once or twice. A run that meets many subnormal numbers says so.
- [`tessel clean`](../docs/operating.md#clearing-scratch) lists and removes old checkpoints.
- A job [keeps its build](../docs/stored-jobs.md#upgrading), in `~/.local/share/tessel/builds`, so you may upgrade while it runs or is stopped. It also keeps its program and its command, and resumes on any build of the same sources. `--version` gives the commit.
- A job resumes after its [project's folder has been moved](../docs/stored-jobs.md#moving-a-project).
- A job [survives more](../docs/guarantees.md#what-happens-when) without help. Lost nodes are started again, and emptied scratch is written anew. A spare replaces a machine that stalls, that loses packets, or whose workers crash or hang.

**In installing**
- [`pip install`](../docs/installing.md) works on a clone, and `tessel demo` tries an installation.

## Faster, or smaller

- **Dense loops:** branches and masks, loops that carry a dependence, a block's loop over its own variables, `abs` of complex numbers, short dimensions, periodic borders, scatters, shuffled meshes, Fourier transforms and multigrid.
  An array with a short dimension may be stored as one array for each component, which `explain` and errors call `x[.., 0]` and so on.
- **Reductions** by key, along rows and columns, and histograms and top-k.
- **Sparse arrays:** a product that feeds its transpose, products under a mask, sums of shifted arrays, and `lsqr` and `lsmr` on large models.
- **Recoveries** copy only what was lost, need no more memory or scratch than the healthy job, and read no input if scratch has room to [keep the inputs](../docs/operating.md#inputs-that-are-kept). When memory is short, a save takes only 8 MB for each worker.
- **Shared machines:** a job slows far less while other programs use some of its cores.
- **Messages between machines.** [Scaling](../docs/scaling.md) has the figures.
- **Compiling:** after you change a number in a large program, only the parts that use it are compiled again.
- **Snapshots** in one HDF5 file no longer copy it at each write, and a write costs the same however many files came before.
