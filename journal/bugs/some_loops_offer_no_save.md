# Some loops were not saved within `--save-period`

**Showed.** A loop of slow `extern` calls that touches no array was never saved, however long it took. The answer is right.

**Cause.** The runtime can save only at an offer. The compiler made none in several kinds of loop, and only programs with an `extern` took one by the clock.

| Loop | Fix |
|---|---|
| It touches no array, and so was one kernel | With an `extern`, each trip is a step. Otherwise it is cut into strips of 1,024 trips (`lower/scalar_loops.cpp`) |
| Its work is underrated | Its offer is taken by the clock when a save is overdue, [unless much is live](long_shot_now_needs_scratch_for_its_history.md) |
| The library's, with a reduction under way around it | Nothing is scheduled past one that runs the user's code, such as a line search. We first tried that for all of them: it split the rounds of two test programs around a median's few passes |
| Its trip uses a tunable | The clock saves it in the job's first trip, or once the trip has been split. Otherwise it makes a [shortcut](../shortcuts.md) |
| Each index makes its own trips | None. That is one statement, and cannot call an `extern` as a private loop |

**Tunables: a fix that we undid.** Such a loop has no offer because a job that failed later in the trip could not be mended: the change would wait for an end that never comes.
We numbered the offers, so that every replay gave an interim point the same number, and placed a failed job's change at the saved point itself. That worked as designed, and a check showed the design wrong in three ways:
[a state that had blown up was saved](lower_dt_cannot_mend_a_blown_up_trip.md), [a sound trip saw two values](mending_a_later_shot_spoils_a_finished_one.md), and [so did one after a plain stop](stop_and_change_gives_one_trip_two_values.md).
We had foreseen the first and thought it the lesser harm, but missed the other two. The cure is to keep the trip's first save beside the later one. A shortcut does that.

**Cost.** An inner loop has one more round for every 20 ms or 256 trips. A loop of one multiplication and one remainder takes a tenth longer; our first strips, which counted in the frame, took twice as long. Of 599 programs, 2 have another plan.

**Left.** Inside another loop, a loop without arrays or externs loses its offer to a reduction that is under way, unless its range is written in numbers. It is nearly always short, and a round in every iteration would cost more.

**Test.** `tests/faults/test_saves_in_every_loop.py` and `test_shortcuts.py`.

**Found by** the test of [another fix](save_period_misses_a_slow_extern.md); the other cases are from [the design's own list](../long-iterations.md).
