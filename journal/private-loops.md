# Loops that carry a dependence

**Problem.** Each trip of a loop was steps of its own. Textbook fast sweeping made several sweeps for each cell, and took 1,300 times as long as C++.
Dynamic time warping took over 100 times as long, and alternating tridiagonal solves 36 to 197 times on 6 processes. One special path moved a lone `for` into a sweep,
if its dimension was the last, its body was straight code, and no tile cut a row.

**Choice.** One step, `PrivateLoop`, replaces that path. Lowering turns the nest inside out, into scalar code for one index. That is valid if each array that it stores is named only at
the index's own rows. Loops over single elements, and wavefronts, are the case of one index. The runtime runs it where the rows lie, or moves them. It declines
if moving would cost more than trips in step, which are compiled too. That decision depends only on the tiles, since the second version settles layouts.

All times come from a busy machine (a load of 70 to 170 on 32 cores), and can be off by a half. A ratio is our time over that of an OpenMP twin.

| | 1 process | 3 processes |
|---|--:|--:|
| Fast sweeping, 96 sources, 128^2 (the loop alone; least of 7) | 1.12 | 1.56 |
| The same, 6 sources, 64^3 | 1.31 | 1.31 |
| Tracing 8,778 rays into a sparse array | 0.43 | 0.73 |
| Time warping, small / large (whole command) | 0.65 / 0.56 | 0.96 / 1.97 |
| The same, declared `dense` | 0.59 / 0.94 | 0.94 / 1.13 |
| Alternating lines, small / large | 1.70 / 1.20 | 1.86 / 3.92 |

The 2-D twin's time includes its starting values and its sum, and ours does not.

## Each change by itself
| Change | Before | After |
|---|--:|--:|
| Test a trip's subscripts once, and keep the index's scalars in variables (2-D sweeping) | 0.149 s | 0.131 s |
| `min` and `max` test for NaN by a branch (2-D; 3-D) | 0.126 s; 0.76 s | 0.098 s; 0.50 s |
| A serial loop's table stays on one tile (large warping, 3 processes) | 5.2 to 7.3 | 1.1 to 2.0 |
| Owners send a shared array straight to few workers (rays, 3 processes; the load fell meanwhile) | 0.12 s | 0.055 s |
| A version for strips of exactly 8 (recursive filter; the old path took 0.42 to 0.50 s) | 0.53 to 0.59 s | 0.45 to 0.50 s |

## Wrong guesses
- Sweeping was expected to wait on its square root, so that border tests would be free. Most visits store nothing, so it is bound by instructions. The largest part was the NaN test
  of `min`, which GCC made into a move through an integer register and the stack.
- Gathering a serial loop's table looked cheap beside the loop. For 288 MB it took longer than the loop.

## What a second look found
- **A loop of any length ran as one kernel.** A time loop over a ring of three layers, inside a plain loop over shots, would have run for hours with no save; 0.1.0 saved it. Now a loop of over 2^32 visits
  for a tile takes its outermost trips as steps, and the loops inside those are private in their turn. Running the outermost loop in stretches would also cover very many tiny trips, but not a long inner loop, nor a `while`; it was not built.
- **The index that was blamed depended on the tiles:** 7, 34 and 35 for one program. Kernels that can fail now count their trips, and the earliest wins, as in the interpreter.
- Random programs with the whole language in their loops (`compare.py --recurring`), kills, and resuming on other processes showed no wrong value.
- The example's test had only a loose bound. It now agrees with a twin in NumPy and SciPy to 1e-5.

## Across tiles
On a host with a load of about 200, so these too can be off by a half.

| Change, on 3 processes | Before | After |
|---|--:|--:|
| A wavefront in place of moving rows: large alternating lines, over its twin (median of 3) | 3.68 | 1.37 |
| The same: bytes sent in 10 steps | 2,020 MB | 3.8 MB |
| Each tile fetches only the sources that its rays pick: 15,686 rays at 256^2 (one run; the twin takes 0.40 s) | 3.6 s | 0.18 s |

The rays had been timed only at 128^2. At 256^2 the times of all sources seemed too dear to copy for a guessed 32 trips, so they ran in step. Such a loop now also counts 64 times as dear in step.

A wavefront could have read its neighbours' layers from ghosts. Those would pad every row, also where no tile cuts it, so the trips at a tile's edge run on a small copy instead.

## Left open
- The tiles of a serial nest take turns, so more processes never speed it up.
- Rows still move there and back if the loop can fail, wraps round, or carries a value of its own for each index.
- A loop whose every trip is an iteration stays a loop ([why](bugs/recurrence_in_one_pass_is_never_saved.md)). The inner loops of a plain loop now run whole, so their hundredth trips no longer count.
- A short reduction in the body, such as `sum[k in 0..3]`, keeps a loop in step.
- Only a table that is filled by diagonals is seen to become dense, and by its spelling.
