# Some loops were not saved within `--save-period` (one case is open)

**Showed.** A loop of slow `extern` calls that touches no array was never saved, however long it took. The answer is right.

**Cause.** The runtime can save only at an offer. The compiler made none in several kinds of loop, and only programs with an `extern` took one by the clock.

| Loop | Fix |
|---|---|
| It touches no array, and so was one kernel | With an `extern`, each trip is a step. Otherwise it is cut into strips of 1,024 trips (`lower/scalar_loops.cpp`) |
| Its work is underrated, or over 600 MB is live | Every offer is now taken by the clock when a save is overdue |
| The library's, with a reduction under way around it | Nothing is scheduled past one that runs the user's code, such as a line search. We first tried that for all of them: it split the rounds of two test programs around a median's few passes |
| It comes before its trip's last use of a tunable | It is saved by the clock; see below |
| Each index makes its own trips | None. That is one statement, and cannot call an `extern` as a private loop |

**Tunables.** Such a loop had no offer because a job that failed later in the trip could not be mended: the change waited for an end that never came. We weighed four cures, and built the last.

- Keep the trip's first state too. That doubles memory, or changes the protocol.
- End an iteration at every so many trips. No number suits both quick and slow calls.
- Always make a change at the save. A trip would then often see two values, which the manual rules out.
- Number the offers, so that every replay gives an interim point the same number. A change still waits for the trip's end, but after a failure it is placed at the saved point itself. The place is stored in the word that held its iteration, so no format changed.

**Cost.** An inner loop has one more round for every 20 ms or 256 trips. A long trip with a large history now writes what changed of it once a period, and a member copies it if the machine has the memory.
A mended trip goes on from the save inside it, so it keeps what the old value did until then. Of 599 programs, 2 have another plan.

**Open.**
- In a program with tunables, a loop that ends no iteration is not saved after the last iteration. That save would replace the checkpoint from which a raised limit goes on. Only loops without arrays are affected, since the others count.
- Inside another loop, a loop without arrays or externs loses its offer to a reduction that is under way, unless its range is written in numbers. It is nearly always short, and a round in every iteration would cost more.

**Test.** `tests/faults/test_saves_in_every_loop.py`, whose last test is expected to fail.

**Found by** the test of [another fix](save_period_misses_a_slow_extern.md); the other cases are from [the design's own list](../long-iterations.md).
