# Remembered rows, and four cliffs

**Problem.** A mean over programs that we have never seen is decided by the few that fall off a cliff. So we wrote about seventy statements of seismic processing, most in two or three spellings, and timed each on one process and two.

Figures are nanoseconds of a process for each index, from single runs on two cores of a Zen 5 whose load was about 150. **The same code moved by up to two times,** so only the large changes mean anything. Every program printed what it had before.

## What each change gained
No case has two of the changes to gain from, except where it says so.

| Change | Case | Before, on 1 and 2 | After |
|---|---|---|---|
| A long call that ignores an index is remembered | A gain, `x * exp(g * t)` | 1.9, 2.2 | 0.39, 0.37 |
| | A cosine taper | 3.3, 2.9 | 0.27, 0.57 |
| | The tapered energy of each trace | 3.2, 3.9 | 0.29, 0.45 |
| | Twenty Fourier coefficients of each trace | 3.8, 2.3 | 0.59, 0.63 |
| | `sin(a * r) * cos(b * t)` | 2.0, 2.5 | 0.31, 0.36 |
| An array is not held whole while the sweep's shares move | `for r in Traces { ... x[r, t] ... }` | 2.1, **514** | 2.6, 6.3 |
| A dense table need not be affordable as a whole | A stack of 5,760 traces, as `for q in Quakes { ... += ... }` | **62, 149** | 8.9, 5.8 |
| That, and over 27 look-ups are not written out as a window | The same as a sum, with its roots in tables | **83, 309** | 7.1, 4.9 |
| A segmented index runs innermost, and a line with nothing to do is skipped | Sums of 5,000 windows, as `where 80 * k <= p and p < 80 * k + 80` | **916, 1,231** | 0.7, 2.0 |
| That, and a mask with checks gives limits | A product with ragged rows, by their offsets | **17,816, 13,340** | 4.6, 8.8 |

**Ragged rows took every row times every element,** in the very spelling that our error message for `sum[p in start[k]..start[k + 1]]` advises. The results were innermost, where nothing bounds them.
And `start[k + 1]` has a check, so its mask gave no limits. Now a row whose checks pass has them. Each result still costs a test for every 65,536 elements of the tile.

**The loop over rows fetched the whole array on every trip.** An operand that keeps moving is copied whole to each tile, so that later moves cost nothing. But when the owners of the indices move too, all is bound anew, and the copy was made again.

**A look-up became a gather** once its table had more than 2 million elements a tile, though each tile read only its own rows. The limit was there for sparse arrays, which become dense for a look-up. It still holds for those.

**Two of these changes made new cliffs,** which programs written against them showed. Times are processor seconds on one process.

| Case | Before the change | With it | Now | The rule now |
|---|---|---|---|---|
| Overlapping stacks of 2,500 traces of 1,024 samples | 0.22 | **15.4** | 0.17 | A segment does not go innermost if long rows would then be read across |
| A sum down a cube between two horizons | 0.13 | **0.86** | 0.15 | The same |
| `A[k + 1, j[k]]` with a border, 200 times, with compiling | 0.60 | **2.4**, in twice the memory | A gather again | One tile is judged like several. We had guessed that it always reads a table in place |

## Where to keep a value that rows share
| Design | |
|---|---|
| An array of the program's, as a user would write | It must be fetched, so a statement without messages gets some. And a value that ignores only a short index could take more memory than the data. Not built |
| A copy of that array on every worker | Each computes all of it, though its tile may need a thousandth. Not built |
| A column, filled once in each block | A block has 2,048 elements, which is often one row. Not built |
| **A hash table of pieces of rows in each thread, emptied for each sweep** | No messages, 1 MB at most, and one mechanism for stores, whole reductions and those along dimensions |

The pass only marks instructions, and they keep their expressions. So a loop that has no strip to look up, such as the end of a row, computes them as before. When the megabyte is full it starts again, so values that do not fit are computed as often as they were.

## Seen, and left
| | ns an index, on 1 and 2 | |
|---|---|---|
| A gather from a large array, whose subscripts change on each trip | 5, 157 | Its plan is made anew each time |
| A scatter that stores, with new subscripts, as in packing what a mask keeps | 38, 70 | The same |
| `median` of 400,000 | 26, 29 | |
| Marching down rows of 600; back substitution | 13, 52; 26, 100 | About 8 us a trip to bind a sweep anew. No function has over 8% of that |
| `f[4 * e + i] += ...`; the adjoint of a convolution | 4.3, 5.6; 0.9, 1.8 | They go by key. The convolution itself takes 0.07 |

Two cases became slower. `A * exp(-w[i, c])`, over two layers of a million rows of three `f32`s, took nine times as long: its rows were no longer joined, and `w` did not fit the megabyte. So a value that reads an array along two dimensions is no longer remembered.
And `A[int(h * slope[k]), k]` on two processes, which reads a twentieth of each column, takes about twice the time and 2.7 times the memory of its gather.
