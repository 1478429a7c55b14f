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

## What still visits every index, or moves too much
`explain` warns of all but the last, if they are a large share of the program's time. An array without the word `sparse` that a long window reads is dense from the start, and is listed so without a warning.
- A mask or key that is any other formula of all the indices is evaluated at each. That takes time, but no memory. The key `j - i` is one.
- These make a dense copy: a reduction that sees `index`, such as `max_at`, by key or under a mask on the indices; an ordered one there, unless each row has one key and the mask
  keeps whole rows; a mask or key that follows the indices and also reads the zeros, as `i < j and a < 1`; a row's state of over 256 bytes under such a mask; a window that is
  long, has a large state, or is inside another reduction. So does a scan, but its result is dense, which is what the program asked for.
- An ordered reduction whose key changes along a row moves its elements. If the key changes at every element, as `j % 4` does, no two neighbours share a state; a state for each
  row and key would still be fewer bytes when keys are few and rows long, and is not built. It sent 5.9 MB of a 6.7 MB grid on 8 processes, where one key for each row, with a mask, sends 0.17.
- A scan with a large state sends states, however few its elements. With 1,000 elements (8 KB) and a state of 56 KB, 8 processes sent 3.1 MB. Scanning a copy on every process
  would cure it, but such a sweep cannot yet write an array.
- An array without the word `sparse` that a loop spreads, as in `a = a + a@(1, 1)`, or that is filled by single elements or by slices. Those are usually dense.

## The sparse everyday programs
Three sets of alternating runs on one process of a busy machine gave geometric means of 1.19, 1.21 and 1.28 times the twins, where 1.2 was wanted. `ray_matrix` (2.0 to 2.4)
and `amplitude_histogram` (2.1 to 3.0) stay above 2. A third of the first is its sort, which the twin does not need. The second's twin takes 27 ms, and starting any job takes 16,
of which UCX's libraries are about 3. Overwriting a traversal's values in place, where two buffers had taken turns, brought `decaying_sources` from 1.4 to 1.1.

*Wrong guess:* that a store in a function says as much about an array as one beside it. A matrix with a diagonal, which a function then filled by rows, became sparse and took 15 times as long.
