# What the fixes cost

Each [bug's file](bugs/README.md) says what its fix changed. This is their sum, so far. Nothing was tuned.

## The main job
`bench/yardstick/versus.py --checkpoints --outer 3 --repeats 1 --seed 4242`: 600 iterations on 32 processes of an AMD EPYC, every answer checked. The builds of 7604032 and e8b5255 ran in turn,
three times each. Tessel's seconds for the whole command, every run:

| | Before | After | Medians, after over before |
|---|---|---|---|
| `grid` | 7.56, 7.42, 7.51 | 7.99, 8.06, 8.71 | 1.07 |
| `rays` | 3.99, 4.04, 3.88 | 4.10, 3.85, 3.92 | 0.98 |
| `latency` | 0.29, 0.30, 0.31 | 0.34, 0.31, 0.30 | 1.03 |
| `skew` | 2.66, 2.51, 2.55 | 2.49, 2.44, 2.98 | 0.98 |
| Over MPI's, geometric mean | 0.73, 0.71, 0.71 | 0.76, 0.73, 0.76 | 1.07 |

Only `grid`'s medians differ by more than the runs do. Its saves are the largest, and [are no longer made smaller by guesses](bugs/nan_makes_a_checkpoint_unreadable_elsewhere.md), which is the likely cause.
These runs have two simulated machines with TCP between them, so they include [the checksums of messages](bugs/garbled_message_changes_the_answer.md). Those were not timed alone.

## The everyday programs
`bench/everyday/versus.py -n 1 --repeats 1`, with 7604032 and 2117b2f in turn, three times each. All checksums were right. The geometric mean over plain C++ was 1.14, 1.12 and 1.15 before, and
1.13, 1.15 and 1.15 after. Single programs vary too much in such runs to compare, but the worst, `locate_events`, was worse in all three: 4.06, 3.97 and 4.30 before, and 5.13, 4.70 and 5.06 after.
