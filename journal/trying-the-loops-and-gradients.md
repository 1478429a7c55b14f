# Trying the new loops, gradients and catalogues

A trial of 30 minutes, by a model that wrote none of them, on builds from e0488497 to e1bba14d. Most of it was random programs, against `--interpret` or `--no-fusion`, on 1 to 40 tiles, mostly with `TESSEL_LOW_THRESHOLDS=1`.
The generators were throwaway code, and are not kept. Nothing was timed.

## What it found
| Find | Showed | State |
|---|---|---|
| A window's core was read by a seam that another array's border had made | Garbage with status 0, in 3 of the first 89 programs | Mended in b8379cf6; all three were run again |
| A loop over bands that began at a later member read a reduction before it was delivered | A wrong sum with status 0, on three processes, in 1 of the first 32 programs | Mended in db0fc2f4 |
| [An unkept build is told only in the nodes' logs](bugs/unkept_build_is_told_only_in_logs.md). It is older than these features | A refusal to resume after an upgrade | Open |
| A top-level `[C] { while ... { path[c, k] += 1 } }` counted 3,007 iterations in 0.3.0, and now none | It is never saved. Ctrl-C ends it in 5 s on two machines | As both manuals say. The changelog now says to write `iterate` |

Both wrong answers showed under low thresholds. Whether they could arise at the usual ones was not tried.

## What held
| Mechanism | Tried |
|---|---|
| Recompiling | 60 edits in a row of one program and its import: types, fields, lengths, externs, reducers, recursion, checks' numbers and `flush subnormals`. In the code, a piece's name covers all that it copies |
| Recurrences | 59 programs of five nests: two or three dimensions, any direction, signs chosen at run time, slanted bounds, borders, two tables, calls. Thirteen more nests had tuples, NaNs, prints, skews and aliases |
| Own rows, picked rows, rays, inlining | 78 programs of three cases, whose picks and tables changed between trips; 30 more statements with masks that guard look-ups, early returns and side effects |
| Bands | After the mend, 108 small programs of three chains, and 20 at the usual thresholds. 23 short folds with NaNs, masks and overflow |
| Windows and replays | After the mend, 83 small programs of three loops and 51 large ones, with prints, stores, `break` and writes in rare branches. Two changes of tunables and an export on two machines. Six large `cgls` problems with replays gave the bits of `--no-fusion` |
| `with_gradient` | About 100 written functions, interpreted and compiled, and over 1,400 random ones against differences, 50 of them also compiled. Five differed: three agreed at a smaller step, and two, with slopes over 1e13, were taken for chaos. A magnetotelluric inversion; a record of `f32`s; a resident job from Python, against NumPy. Nine kills in derived loops changed no bit |
| `adjoint` | 51 functions. Each passed the dot-product test or was refused; a few of those refused are linear, such as `x^1` and `x + w - w` |
| Catalogues | Sorts of 20,011 floats of every bit pattern, integers, names and times, `index_in` and `pack`, against NumPy, also on two machines. 20 odd tables and 50 odd operations |
| Matrices | 21 hard ones at 17, 33 and 50 rows, against NumPy |
| Heavy lines and clusters | 60 programs with full rows and columns, masks, scales, NaNs and reductions of their own. It was not checked that lines lodged in each |
| 0.3.0 | Its manual's 48 programs, interpreted for at most 5 s each, and a check of its 309 examples and language tests |

Clear but needless refusals: `max` of names, `sort` of a small array of names, `clamp` of times, a scatter's `+=` of seconds, and big-endian `datetime64`.

## For the next tester
- **Low thresholds make most arrays that start as zeros sparse,** and then no window, replay or band runs. Declare them `dense`, and see in `explain` that the mechanism is there. The replays' own random test had reached none for this reason.
- Small integers, also in floats, make every comparison exact. For `cgls`, compare at the same number of tiles: rounding alone moved the fifth digit.
- Not tried: inputs from files in the random programs, faults other than a killed worker, and `each` around these loops.
