# Per-element code reads arrays in place

**Problem.** A function with a loop could not read an array for each element, so a ray tracer could not be written (`ray_lengths` did not
compile). A computed subscript inside a reduction was stored for every index before anything was summed (`kirchhoff_sum`: 14 times its C++
twin, in 31 times the memory). And a row could reach a function only by being copied a column at a time (`row_polynomials`: 47 times).

## One mechanism

A **table** is an operand that spans whole dimensions of an array, and follows the sweep's index in the others. The checker gives a pure
function one for each array that it names. Lowering copies the function for each call, and finds which subscripts are the statement's own
index: those dimensions are followed, so `walk(i)` fetches only its own rows. Slices, the arrays of an `extern fn` and computed subscripts are the same operand.
A function that reads arrays may not call itself, which keeps that copying finite.

A table may be too large, and only the sizes say. For a computed subscript there is a fallback, the gather, so the sweep is emitted twice.
We considered one kernel for both, reading the gathered values as a table whose steps are zero. That would let the statement fuse with its
neighbours, but costs a multiplication in every look-up and an operand that is sometimes unbound. It was not built. For a function there is
no fallback, since the subscripts are not known beforehand; a table that no process could hold is an error.

## Loops that differ by index

Both ways are built, and both stay. Any such loop can run **in step**: a mask, a pass and a round for each trip. If no index can see
another's work, the checker makes the loop a function instead. Writing `iterate` forces the first, which is how these were taken (one
process, three alternating runs, seconds):

| | In step | As a function |
|---|---|---|
| Collatz, 300,000 starts, up to 442 trips | 0.49-0.50, in 444 rounds | 0.064-0.072, in one |
| Kepler's equation, a million, up to 5 trips | 0.13-0.19 | 0.12-0.14 |

An independent reading found that both lost the word `sparse`: a look-up, or a variable in place of an element, no longer names its array, so its zero times
NaN gave NaN. Products are now marked first, and a loop that stores to an array that might be `sparse` stays in step.

## What made it fast

Times over the twin's, by `bench/everyday/versus.py`. Those from the first, shared machine (AVX-512) vary by a third.

| | `ray_lengths` | `kirchhoff_sum` | `row_polynomials` |
|---|---|---|---|
| Tables, with every subscript checked | 1.87 | 9.1, still stored | 4.4 |
| No checks under a border, bounds as numbers, inside the sum's loop | 1.16 | 1.46 | 1.5-2.4 |
| Short loops written out, so that rows run in lanes; 32-bit positions | 1.08 | 1.54 | 1.3 |
| The same on a quiet machine that behaves as AVX2 does | 1.08-1.15 | 5.2-5.7 | 0.58-0.66 |

Wrong guesses:

- The quiet machine showed what the first had hidden: AVX2 cannot convert a vector of 64-bit integers, so `z^2` as a float kept the whole
  loop scalar. An exact conversion by halves took AVX2 kernels from 5.6 to 1.5 on the first machine. It costs a scalar loop that converts, such as
  bilinear interpolation, 20 to 40% there.
- We tried to make `int(time)` cheap with `min` and `max` on the float. GCC made branches of them, and it was no faster. On the bits, and in 32
  of them, the loop alone takes 0.68 ns an element against 0.65 with no checks at all.
- Bilinear interpolation took 2.5 times plain C++. Making its four look-ups vector gathers was *slower*. The cause was that a formula repeats its
  `let`s, and GCC does not merge repeats of `int(x)`, which has branches. Sharing them gives about 1.8, which is still a miss.
- A merge sort of five elements took twice as long as `std::sort`. Counting each element's rank takes half as long as that, and a third for 25.
