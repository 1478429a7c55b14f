# A new user's trial

Those who build a language cannot trip over it. So someone who knew NumPy and seismology, but had not seen Tessel, wrote two
solvers from the README and `docs/` alone, and made a beginner's mistakes on purpose. Only then was the source opened.
The solvers are now [`examples/eikonal.tsl`](../examples/eikonal.tsl) and
[`examples/sparse_inversion.tsl`](../examples/sparse_inversion.tsl), which `tests/examples` checks against NumPy.

## What went well

- Both programs passed `tessel check` as first written. On 3 processes, the travel times on a 400 x 600 grid equalled NumPy's
  exactly, and the model from a matrix with 3 million nonzeros agreed with SciPy's to 7e-15.
- `check --laws` found a real mistake: a "largest change, and where" that was declared commutative but did not break ties.
- With the coordinator's machine killed at iteration 245 of 623, the job resumed from 245, and every output had the same bytes.
- Messages about files, shapes and parameters said what to do, with the exceptions below.

The machine was very busy throughout (a load of over 100 on 32 cores), so no times are quoted.

## The worst stumble: dividing a sparse matrix

The natural way to normalise rows is `A = G / w[i]`. It made a 100,000 x 40,000 matrix dense, which is 32 GB, and so did
`G / norm(G)` and `sum[j](G[i, j] * x[j] / w[i])`. The manual did say so, and the reason was sound: `0 / 0` is NaN, and a sparse
array must mean what its dense declaration says. There were three ways out:

| Option | |
|---|---|
| Keep it, and warn | Every user would meet the warning, and then write `* (1 / w[i])`, which rounds differently |
| Let a sparse zero divided by anything be zero | A second departure from IEEE, and it hides the NaNs that reveal an empty row |
| **Look at the divisors first** | Exact. Costs a pass over the vector and one round, and only when the matrix is stored sparsely |

Only the last was built (`lower/divisors.h`). A pattern carries its divisors, and the statement lists nonzeros only if none of them
is zero or NaN; otherwise it runs densely as before. A divisor under `if w[i] > 0` is tested only where that holds. All three
statements above now run within a limit of 6 GB a process, where before each ran out of memory. Twenty kinds of statement with
quotients, with and without zeros and NaNs among the divisors and the word `sparse`, agreed with the interpreter.

## The other stumbles

The first three gave a wrong answer in silence, which is why they became errors.

| Stumble | Outcome |
|---|---|
| `n // 2` is `n` and a comment | Fixed: an error, if a name or `)` is followed closely by `//` and a bare whole number, outside a `print`. So, now, is `n // k` |
| `var z: [10] f64` is one element, at index 10 | Fixed: an error that suggests `[0..n]` |
| `x = y` and `dot(x, y)` ignore the end of a longer `y` | Fixed: an error, unless a region is written in brackets |
| `A @ x`, `y[y < 0] = 0`, `y.sum()`, `axis = 0`, `A[1][2]` and an unnamed index `j` got advice about something else, such as "a product needs `*`" | Fixed: each shows the Tessel form |
| `median` suggested `mean` | Fixed: there are now `median` and `quantile` (below) |
| `where(...)`, `a if c else b`, `c ? a : b`, `elif`, `def`, `f"..."`, `zeros`, `range`, `maximum` and `std` got no advice | Fixed |
| `explain` listed most arrays two or three times, and then the whole program again under a bare `else` | Fixed: the versions for dense data and the compiler's own arrays need `--all`. The sparse inversion's went from 221 lines to 101 |
| `tessel solver.tsl` said only that the argument was not expected | Fixed |
| In Python, `n=2` complained of `--n`, and a wrong output's name was a bare `KeyError` | Fixed |
| A sum of products with a quotient in it lists nonzeros, and misses the fast product kernel | Fixed later: see [sparse queries](sparse-queries.md) |
| Under `ulimit -v`, running out of memory names no array or line. The check that does knew only the machine's and the control group's limits | Fixed: it knows `ulimit`'s too, and an allocation that fails all the same names its line and the largest arrays |
| "expected the shape (20,), but found (50,)" blames `d`, when it was the matrix that gave the region its size that was transposed | Fixed: it goes on, "The size 20 is the number of rows of `G`; is `G` transposed?" |
| A column of shape `(n, 1)` is refused as a vector, and station names must be turned into numbers | Fixed: one row or column is a vector. Names are still refused, but the message says how to number them |
| `print y` cannot show even a short distributed array | Fixed (below) |
| An error in a statement on one element, `T[500, 20] = 0`, ends with a meaningless "at index 0" | Fixed |
| `-np 2`, from `mpirun`, says "Value p not in range" | Fixed: it means `-n 2` |
| On a terminal of 80 columns the progress bar lost its last saved iteration, and the profile wrapped | Fixed: both fit the terminal |
| A paused job's bar went on showing a rate and a time left | Fixed |

## Printing an array

A new kind of step would have needed the interpreter, the passes, code generation and the runtime to agree on it. Instead the checker
writes `print y` out in terms that they all know (`check/excerpts.cpp`): a reduction over the at most 1,000 positions that NumPy would
show, or the three at each edge, which gathers those elements into a small array. So a sparse array of 20 billion cells is printed
without being made dense, and the interpreter and the compiled program cannot differ.

## The median

A sort would move the whole array, and a sketch would not be exact. `stdlib/quantiles.tsl` narrows instead: a declared reduction counts
the elements into 256 bins, each with its least and largest, and the next pass covers only the bin that holds the wanted rank. The bins
are of equal width, so values spread evenly over all 600 decades of an `f64` need many more passes than real data, where each pass leaves
a few thousandths. Reading 100 million values and taking their median took 0.83-0.92 s on 2 processes, of which reading was 0.2 s; NumPy's
median alone took 3.3 s (one run; the machine was busy). It is a function and not a reduction; the second trial added one for short runs.

## A second trial

Another newcomer started from the README and the tutorial, with a SEG-Y gather and an HDF5 model. A declared reduction (zero crossings of
each trace) equalled NumPy's at the second try, well within ten minutes. Then came total-variation denoising with quality control, and
[an elastic propagator with its adjoint gradient](../examples/elastic_gradient.tsl), which agreed with NumPy's finite differences to nine
digits. Both gave the same bytes after a machine was killed. Of 54 deliberate mistakes, about a dozen got no advice, or the wrong advice.

**The worst stumble** showed only in the profile. `[c in Grid] strains[t, c] = e` sent the whole wavefield every step, and the way back
fetched it again: time was the longest dimension, so it was the one cut, and each step belonged to one process. Every adjoint method and
every Krylov basis has this shape. Telling users to put time last would only make such a cut less likely, and would stride every access.
So `choose_layouts` now finds the regions that a loop goes through a layer at a time, and the registry gives them the layer's own cuts,
unless a stencil runs over them or a layer is too small to share. For 300 x 400 cells and 600 steps on 4 processes, in three alternating
runs on a very busy machine:

| | Sent | Solving |
|---|---|---|
| Cut in time | 2,657 MB | 5.8, 2.8, 3.4 s |
| Cut as the grid is | 65 MB | 2.6, 1.4, 1.4 s |

| Stumble | Outcome |
|---|---|
| `input vp, vs: ... from "model.h5"` did not choose datasets by name, though the manual said so | Fixed |
| `explain` showed the dense propagator's version for sparse inputs, even with `--input` | Fixed: it goes by the files' formats, and took 122 lines for 481. Without the files it still assumes sparse ones |
| No median along a dimension, so no median stack | Fixed: the reduction `quantile_of(most, q)`, whose state holds the elements |
| `slope(mu * s)` read outside "`a temporary array`", although `s` has a border | Fixed: the message says to give the parameter one |
| `--output clean.sgy` made a directory of that name, and `--input gather.sgy` looked inside one | Fixed: both point to `--bind` |
| `x[-1]`, `a[:, 0]`, `mean(a[0, 0..6])`, `1j`, `"%f" % x`, `sum(x > 0)`, `output x to`, `fft`, `nanmean`, `x.shape` | Fixed: each says what to write |
| `check --laws` reported on `in_order`, which the program never named | Fixed: it says that it is the library's |
| In Python, an exception began with a note about checkpoints, and `gather=array` complained of `--gather` | Fixed |
| There is no FFT, and a SEG-Y file's trace headers cannot be read | Not fixed. Both are documented; NumPy and segyio must do that part |
