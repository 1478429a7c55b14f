# Catalogues: names, times and sorting

**The problem.** A table could hold only numbers, so stations were matched to picks in pandas, or by a loop over `lines` that took 11 to 23 s.

## Choices
| Question | Options | Chosen |
|---|---|---|
| A name | A code in the job's dictionary; the 512 bytes of a `string`; or a short one | 56 bytes in place. A dictionary would have to be agreed between processes, and saved. Nothing after the checker knows of names: each is a record of integers |
| Its line, for errors | Count rows again when one fails; or carry it | Carried, in the name's last word, so it survives a sort or a pack. Comparisons ignore it. A number as a key has no room, and its error gives an index |
| A time | `f64` seconds; or whole microseconds | Microseconds, as NumPy's `M8[us]`. Seconds since 1970 lose the last digit of a difference |
| `03/04/2026` | Infer the order from other rows; or refuse | Refused until `:dates=` says. A file of early days would be inferred differently from the next |
| Sorting | A sample sort in the runtime; or a radix sort in the library | The library's, so it is saved, recovered and the same on any number of processes without new code |
| Matching | A hash table; or bisection in the sorted keys | Bisection. Sorting finds doubled keys too |

## Speed: both are slower than their peers
Four processes, in turn with one thread of the peer, three times on a loaded machine. Tessel's times are set-up and solving, without compiling.

| | Tessel | Peer |
|---|---|---|
| Read 101,000 picks, 5,000 events and their stations, and match by name and by number | 0.33, 0.27, 0.24 s | pandas 0.17, 0.15, 0.16 |
| The matching alone | 0.03 to 0.06 | 0.01 |
| `argsort` of 4 million `f64` | 2.6 to 2.9 | NumPy's stable sort 0.9 |

## What to do next
- Reading is most of the first row. A table is checked whole once for its `?` and again by each process that reads it.
- The sort sends every element once for each 11 bits. One exchange by splitters, and a sort inside each row, would send it once.
- HDF5 files and the arguments of a resident job see a name or a time as its integers.
