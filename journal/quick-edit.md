# A quick edit

## The problem
One changed constant rebuilt all of a program's kernels. A 153-line tomography program with bent rays has 481 kernels and 139 reducers, in 949 KB of C++.

| Where one compiler's 21 s went (processor time, on a busy EPYC) | Pieces | Alike but for names | And for places in the frame | Seconds |
|---|--:|--:|--:|--:|
| Sweeps | 217 | 128 | 73 | 11.0 |
| Reducers | 139 | 9 | 9 | 4.7 |
| Scalar code | 258 | 256 | 55 | 1.1 |
| Products and traversals | 6 | 6 | 5 | 0.8 |
| The reports that find GCC's bugs, and assembling | | | | 2.5 |

The columns count what is left when alike pieces are merged. A library solver is inlined at each call, and each `sum` had a reducer of its own.

## Choices
- **One compiler for each kernel** was the first plan. But a compiler takes 0.18 s to start and read the headers, which is 110 s for 620 pieces. So pieces go in units
  of about 2,500 lines. A small program has as many units as before, and one with a single unit caches nothing more.
- **A unit has only the definitions that it needs.** Otherwise a constant in any function changes every unit.
- **Pieces are dealt out by their numbers of lines, before alike ones are merged.** Bytes change with a constant's digits. And a constant can make a piece
  unlike its twin, which would move every piece after it.
- **Alike pieces become aliases,** found by comparing their text with names numbered in order. That needs no help from the code that writes them.
- `-O1` took 8.7 s in place of 21, but no test tells which kernels can afford it.

| Processor time of a whole run with tiny inputs, same busy machine | Before | After |
|---|--:|--:|
| Cold | 38.8 s | 15.2 s |
| After a constant in a function has changed | 36.1 s | 2.9 s |

The load was over 100, so wall times meant nothing. About 0.9 s of each is Tessel's own passes, on one core; the rest is shared out.

## Left
An edit that adds a variable or a statement moves places in the frame and the numbers of kernels, and so rebuilds most units. If a kernel took its places from a table,
such edits would be quick too, and 128 sweeps would become 73. A job on a cluster builds three levels of processor, and so takes three times as long.
