# What `explain` warns of

## The problem
`explain` had six patterns, each a spelling that had once been slow, and looked for them only inside loops. Of twenty programs written by a
newcomer five took over twice as long as C++, and it warned of none ([twenty-more-programs.md](twenty-more-programs.md)). It did warn of an element
read once a trip beside a pass over four million. Whether a path is slow is mostly a question of sizes, which a pattern cannot see.

## Options
| | For | Against |
|---|---|---|
| More patterns | Little code | Each new one is also noise in the programs where it does not matter |
| Run the first iteration, and time it | Sees the inputs | A program without a loop runs to its end, and a time does not say what C++ would take |
| Ask the C++ compiler which loops it vectorised | Finds causes that nobody has thought of | Takes a second, and most scalar loops are scalar in C++ too. Its reasons name no cure |
| **Price the optimised IR** | Judges what became of a statement, at the program's own sizes | The prices are rough, and it knows only the wastes that it is told of |

The last was built (`compiler/slow_paths.cpp`). `sizes.cpp` follows each region back to the parameters. Each step then gets a price in nanoseconds, and
the part of it that a hand-written loop would not pay is put down to a cause. A cause is reported if it is over 22% of the whole, and over 2 ms.
It asks the loop IR itself whether a mask has narrowed a loop. So when a pass learns to remove a waste, the warning goes with it.

The third option was used by hand instead, on seventy one-line statements, and found the causes in [fields.md](fields.md).

## How well it does
Of the eight everyday programs that take over twice as long as C++ (at 0a6d433), it warns of four: `locate_events`, `ray_matrix`, `point_sources` and `prolongation`.
**It misses `kendall_tau` (2.3), `amplitude_histogram` (2.2), `beam_power` (2.2) and `bootstrap_ratio` (2.1).** The first and last are under 2 with AVX-512, and the prices know no processor.
None of those four takes a fall-back that another spelling would avoid. Profiles put over 90% of `kendall_tau` and `bootstrap_ratio` in their own generated loops; `amplitude_histogram` is timed against a twin that takes
27 ms, where starting a job takes 16; and `beam_power` has since come to 1.4 on another machine. So a quiet `explain` does not promise the speed of C++.
Of the other 81 it warns of five, which take 1.5 to 1.9. It has since learnt of [short rows](short-rows-and-long-shifts.md), which adds `three_components` (1.4).

A wrong guess: that the prices would have to be right. They are off by up to a factor of twenty in total, and only their shares are used.
But the threshold and the prices were set by looking at the everyday programs, so they flatter it.
