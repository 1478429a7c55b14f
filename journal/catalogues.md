# Catalogues: names, times and sorting

**The problem.** A table could hold only numbers, so stations were matched to picks in pandas, or by a loop over `lines` that took 11 to 23 s.

## Choices
| Question | Options | Chosen |
|---|---|---|
| A name | A code in the job's dictionary; the 512 bytes of a `string`; or a short one | 56 bytes in place. A dictionary would have to be agreed between processes, and saved. Nothing after the checker knows of names: each is a record of integers |
| Its line, for errors | Count rows again when one fails; or carry it | Carried, in the name's last word, so it survives a sort or a pack. Comparisons ignore it. A number as a key has no room, and its error gives an index |
| A time | `f64` seconds; or whole microseconds | Microseconds, as NumPy's `M8[us]`. Seconds since 1970 lose the last digit of a difference |
| `03/04/2026` | Infer the order from other rows; or refuse | Refused until `:dates=` says. A file of early days would be inferred differently from the next |
| Sorting | A sample sort in the runtime; or a radix sort in the library | First the library's, which needed no new step. It was too slow, so now the runtime's (below) |
| Matching | A hash table; or bisection in the sorted keys | Bisection. Sorting finds doubled keys too |

## Sorting is a step of the runtime
The library's sort moved every element once for each 11 bits, through scatters and gathers. Two of [twelve fresh programs](twelve-fresh-programs.md) spent most of their time in it.
A sample sort (`runtime/sort_step.h`) sends each once. A stable order is unique, so the step needs no rule for its bits, and keeps nothing from one call to the next.
It shares the Fourier transform's node of the tree, which 25 places already knew as "fills one whole array from another".

For the sort inside a worker, in ns an element of one thread's processor time, on a key and an index:

| Elements | `base/radix_sort.h`: normal floats; floats in [1, 1.5); small integers | Highway 1.0.3's `vqsort`, on 128 bits | `std::stable_sort` |
|--:|---|---|---|
| 5,000 | 17; 11; 9 | 24 | 98 |
| 375,000 | 36; 29; 25 | 31 | 153 |
| 3,000,000 | 57; 41; 34 | 42 | 190 |

So the library would gain a quarter at best, and lose on short arrays and on integers. The project's own sort stayed.

The whole step, on eight processes. **The machine had a load of 100, and even its timings at a high priority varied fourfold, so only the counts are firm.**

| | Before | Now | Peer |
|---|---|---|---|
| `argsort` of 3 million `f64` | 6.3 s (one run; 1.0 on a calmer day) | 0.21, 0.26, 0.18 s; 260 messages and 43 MB | `__gnu_parallel::sort` of pairs on 8 threads, in turn: 0.52, 0.25, 0.35 |
| Of 5,000 `int`s | 9.3 ms; 900 messages and 1.6 MB | 1.7, 1.6, 2.3 ms; 197 messages and 94 KB | One thread's radix sort takes 0.04 |

The length below which every worker sorts the whole array, 4,096, is a reckoning and not a measurement. Only one thread of a worker sorts.

## Matching is still slower than pandas
Four processes on that machine, without compiling. 101,000 picks, 5,000 events and 200 stations; by name and by number, and then a `pack`.

| | Before the new sort | Now | pandas, one run |
|---|---|---|---|
| Reading | 0.33 s | 0.36, 0.39, 0.32 | 0.22 |
| Matching and packing | 0.22 | 0.07, 0.10, 0.11 | 0.02 |

## What to do next
- Reading is most of it, and its profile is flat. A table is checked whole on rank 0 for its `?`, and then again by every process. Measuring could only count rows, if the audit's errors still came before those of sizes.
- `x[argsort(key)]` is a gather with a new plan each time. The sort could carry `x` along, as it does for `sort`.
- Time the sort on a quiet machine, and on many. Each worker holds a splitter for every other, and rank 0 sorts 128 samples for each.
- HDF5 files and the arguments of a resident job see a name or a time as its integers.
