# What a statement may cost

**Problem.** We had claimed that shifts, sums, histograms and keys of a sparse array never make it dense, that building a matrix costs one sort, and that no large
state is sent when its elements are fewer bytes. So we wrote 70 programs of a few lines, most on an array of 10^12 cells, and looked at bytes and memory. A third broke a claim.

| What broke | Cure |
|---|---|
| A shift through a border that wraps, clamps or reflects went dense | The pattern includes the entries' echoes |
| So did `sum[di, dj](a@(di, dj))` | A window is written out before its pattern is sought |
| A mask that holds at zeros, such as `a < 1` | The mask becomes an input, which has one value in all gaps |
| `max[(i, j) per j % 4](a)` | Reduce along `i`, and then those states by key |
| A sum of products with `f64[3]` | It is tried on zeros |
| A matrix built by rows or in a function, or `b += k * a` in a loop, was taken for a field | Three rules in `lower/storage.cpp` |
| `A[i, j] += 1` in a scalar loop sorted on every trip: 4.8 s for 20,000 | It waits like any other store: 0.06 s |
| So did `=` beside `+=`: 10 s | Both wait. A look-up of each element's last store drops the sums before it: 0.08 s |
| A state of 8 MB whose `finalize` gives as much sent 240 MB for 20,000 elements, on 16 processes | Every process reduces a copy of the elements |
| States under 64 KB, or 1 KB by key, always moved: 12 MB for 20,000 elements | The limits are 8 KB and 256 bytes: 0.2 MB |
| An ordered reduction moved the grid if it was along dimensions (28 MB), by key (28), or had short rows (6) | Rows' states move: 2.9, 1.5 and 0.04 MB |
| A gather from a table too large for one sweep to afford planned on every trip | Once plans have cost as much as a copy would, it makes the copy |

The last is the rule for renting skis. The compiler cannot know the trips, and both ways give the same values, so the choice is the runtime's. `ray_matrix` on 4 processes
took 0.35 of its time. Its waiting stores were dealt into 65,536 ranges at once, for 24 ns an entry in the profile; a radix sort takes 16. By itself that sort was fastest
with 128 or 512 ranges first (10 to 13 ns), and took 15 with 2,048.

## Masks and keys that follow the indices
Under `where i != j` or `per (i + j) % 4` the gaps are not alike, so any reduction but a sum made a dense copy. But if order means nothing, a result need only know *how many*
zeros it missed: the indices that the mask and key give it, less the entries among them. So the entries are reduced as a list, and each state takes its zeros as one gap.
The count (`lower/counts.cpp`) reads no element, and skips the indices that the mask and key do not follow. An index that is only compared with one or two bounds is taken in
three or five runs, so diagonals, triangles and bands of 10^12 cells cost a pass over the rows. We know of no way to count for an arbitrary formula but to evaluate it.

| What broke | Cure |
|---|---|
| `max[di, dj](a@(di, dj))`, and other windows with states up to 128 bytes | It is written out as nested calls of its steps, and tried on zeros |
| An ordered reduction with a key and a mask moved the grid | Rows' states move. A row that the mask empties has no key, which might be out of range, so a second pass counts each row's elements, unless the mask is the same all along it |

Zeros now come last, so `min` and `max` may give the other of 0 and -0 than the interpreter does. `commutative` allows that.

A bound may be hidden in a sum, as in `abs(i - j) < 5`. Two more kinds of index are taken in runs. One under a remainder by a number, as in `(i + j) % 4`, has a run for each residue. One that moves a key in step, as in `j - i`, makes
each row cover a stretch of keys: the stretches' beginnings and ends are counted by key, and a scan adds them up. A bound that itself compared the index, as in `j < (if j < 9 then 4 else 30)`, had been taken as fixed, which gave a wrong count. A mean of each diagonal of 10^12 cells takes 0.13 s.

## Visiting zeros without storing them
Some reductions must meet every index: `max_at` under `where i != j`, an ordered one by key, any whose mask also reads the zeros. Each made a dense copy, and each cure so far
had been one more special case. Now any sweep can read a sparse array as it is (`runtime/expansion.cpp`): a tile is sent the entries in the box that it reads, and writes them among zeros
for one block at a time. The kernels and the bits are those of the dense copy, which is still made if it is small, under 16 cells for each entry, or less than twice what the sweep stores.

| 20,000 x 20,000 with 1,000 entries, on 4 processes of a busy machine | Dense copy | Block by block |
|---|---|---|
| `max_at` under `where i != j` | 0.68 s, 534 MB each | 0.73 s, 10 MB |
| `min` under a mask that reads the zeros | 0.15 s, 534 MB | 0.09 s, 10 MB |
| 3,000 trips that each read a column | 0.13 s | 0.06 s |

It replaced the dense windows on a vast array's rows and corners. Those had a layout of their own, so a reduction over one row used every tile; now it uses those that the row crosses, as
with a dense array. It replaced nothing in the compiler, whose cases all save time and not only memory. Beyond 2^38 indices a tile, the copy is asked for and refused, with its advice.

## States or elements, again
Bytes are for 8 processes.

| What broke | Cure | Before | After |
|---|---|---|---|
| A scan of 1,000 elements with a state of 56 KB sent states | Each tile fetches its lines whole, and reduces what comes before its own part | 3.1 MB | 0.06 |
| An ordered reduction `per j % 4` dealt out a grid of 14 MB | A state for each row and key, and then those by key (`lower/row_states.cpp`) | 12.6 MB | 0.07 |
| So did one `per j` | An index that is itself a key needs no order | 13.3 MB | 0.10 |

We had meant to scan a copy on every process. But a large state's `finalize` is most of a scan's time, and would then not be shared out.

A sum over a window too long to write out is turned round (`lower/windows.cpp`): each entry goes to the results that it reaches, as a keyed sum with a sparse result. Since each term is
listed, that is done only under one entry in 256 cells, and in 8 times the window. A window of 401 on 10^12 cells takes 0.19 s. A short window inside another reduction is written out.

## Sizes overrule the form
The form of the stores cannot tell a wave from a few scattered hits, nor a history from a matrix built by rows. Testing at run time in every program would end the fusion of every wave. So the command
works out sizes at launch (`interpret/foresight.cpp`), and the plan depends on them only through two sets of arrays, which are empty for most programs. A job keeps its sets when it resumes.

| An array is | From | It starts sparse if |
|---|---|---|
| large | 2^24 elements | its stores reach at most one element in 32, no loop reads it as it builds it, or in pieces, and it feeds no field |
| vast | 8 GiB on each tile | no statement is sure to fill it |

Vastness goes by tiles, so a wave of 10^12 cells on 60,000 processes compiles as it did. Either kind becomes dense once over one element in 32 is not zero. That test is of the exact count, so it does not
depend on when waiting stores were sorted in; two cheaper bounds nearly always spare the sort. One step, `TestRoom`, asks it for every store that visits all its indices.

A sweep that lists stores has a **support** (`plan/support.h`): the arithmetic of its mask and branches, which the runtime evaluates on boxes by interval arithmetic, halving as it goes. An overflow makes an
interval unbounded, and a box in which anything might fail is run. Rewriting over the offset would have served only bands of one width.

## What still visits every index, or moves too much
`explain` warns of the first three, if they are a large share of the program's time.
- These take the time of every index, but only the entries' memory: a mask or key that is any other formula of all the indices, such as `i * j % 3`; a reduction
  that sees `index`, by key or under a mask on the indices; an ordered one there, unless each row has one key and the mask keeps whole rows; a mask or key that follows the indices
  and also reads the zeros; and under such a mask, a row's state of over 256 bytes and over a byte for each 16 of its indices.
- These have dense results, and then read a dense copy too: a scan; a window other than a sum that is long or has a large state; and a long one inside another reduction, under a
  statement's mask, or with a stride, as in `a[2 * i + d]`.
- An ordered reduction by key moves its elements if a state for each row and key would be over an eighth of their bytes. It may be that each row meets few of many keys, as with labels
  of patches; a table of only those would be fewer bytes, and is not built.
- A reduction by key other than a sum has a result for every key. An array without the word `sparse` is dense if a loop spreads it, as in `a = a + a@(1, 1)`, unless it is vast; and if it holds a sum by key or is filled by single elements or by slices, unless it is large.
- A masked store whose value has a reduction under a mask that reads a dense array, or has a gather from an array too large for each tile to hold, makes a dense temporary over its whole region. `*=` on a sparse array in a loop sorts it on every trip.

## The sparse everyday programs
Three sets of alternating runs on one process of a busy machine gave geometric means of 1.19, 1.21 and 1.28 times the twins, where 1.2 was wanted. `ray_matrix` (2.0 to 2.4)
and `amplitude_histogram` (2.1 to 3.0) stay above 2. A third of the first is its sort, which the twin does not need. The second's twin takes 27 ms, and starting any job takes 16,
of which UCX's libraries are about 3. Overwriting a traversal's values in place, where two buffers had taken turns, brought `decaying_sources` from 1.4 to 1.1.

*Wrong guess:* that a store in a function says as much about an array as one beside it. A matrix with a diagonal, which a function then filled by rows, became sparse and took 15 times as long.
