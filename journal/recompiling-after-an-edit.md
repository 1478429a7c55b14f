# Recompiling after an edit

## The problem
Adding a `print` to a program with solvers compiled all its 34,000 lines of C++ again. Units were cached by their text, and a new statement renumbers every later variable, place in the frame, check and kernel.

## Options
| Option | Verdict |
|---|---|
| Number things so that an edit disturbs few | Not built. Checks would need names that survive an edit, and every pass makes variables |
| Pass the numbers through a wrapper for each kernel | Not built. 600 wrappers would take about a second to compile |
| Deal pieces to units by their hash | Not built. The units of a small program would be uneven, so a first build would be slower |
| An index from each piece to an object, for all programs | Not built. A new program would link dozens of objects for their smallest pieces |
| **Each piece has its own names and a table of its numbers, and a program remembers its last objects** | Chosen: `compiler/pieces.h` |

Scalar code with loops keeps its places in the frame as literals, since the C++ compiler must know that they differ. An object is reused while over half of it is wanted.

## Measured
A small run of a program with three block solvers, on eight cores of a host with a load of 60 to 200. One run of each.

| | Seconds | Processor seconds | Pieces compiled |
|---|--:|--:|--:|
| First build, before | 15.9 | 37.6 | all |
| First build, now | 14.4, 16.0 | 39.6, 36.7 | 479 |
| A `print` at the top | 2.8 | 1.7 | 7 |
| A `print` in the solver's caller | 2.1 | 1.9 | 7 |
| Unchanged | 0.4 | 0.2 | 0 |

About a second of what remains is Tessel's own compiler. `explain --vectors` names the same loops as before, for the main job and three other programs.

## What the next owner should do
- Pieces that differ only in their tables are still compiled once each. Sharing them would speed up a first build.
- A renamed or moved program starts afresh, and nothing is ever removed from the cache.
