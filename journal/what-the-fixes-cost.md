# What the fixes cost

Each [bug's file](bugs/README.md) says what its fix changed. This is their sum. Nothing was tuned.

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
These runs have two simulated machines with TCP between them, so they include [the checksums of messages](bugs/garbled_message_changes_the_answer.md).

### Once `A * w * u` is multiplied as written
[That fix](bugs/fading_product_stops_the_job.md) came later, and is in the main job's inner loop. The same command for two shapes, with 7604032 and 2cdc9ed in turn, on a disturbed host:

| | Before | After |
|---|---|---|
| `rays` | 4.68, 3.94, 4.28 | none, 3.94, 4.80 |
| `skew` | 3.40, 2.59, 2.58 | none, 2.85, 4.54 |
| Over MPI's, geometric mean of the two | 0.81, 0.81, 0.82 | none, 0.85, 0.92 |

The first run after gave no figure: it was cut off at 70 s, where the others took about 50, while the host withheld 95 processor-seconds. That is the likely cause.

So all four were measured again, with 7604032 and cb75c4c in turn, four times each. No run stalled. The host was disturbed during the first two pairs, most in the first.

| | Before | After | The last two pairs, after over before |
|---|---|---|---|
| `grid` | 9.27, 26.12, 7.76, 7.87 | 8.70, 9.11, 8.62, 8.67 | 1.11 |
| `rays` | 9.35, 4.93, 4.51, 3.93 | 9.62, 4.01, 3.96, 4.15 | 0.96 |
| `latency` | 0.65, 0.34, 0.31, 0.30 | 0.40, 0.32, 0.32, 0.29 | 1.00 |
| `skew` | 3.29, 2.56, 3.24, 2.53 | 5.81, 3.06, 3.06, 2.95 | 1.04, but 1.17 between the best runs |
| Over MPI's, geometric mean | 0.68, 0.89, 0.73, 0.74 | 0.97, 0.77, 0.77, 0.75 | 1.03 |

### With the later fixes, and the checksums alone
The same command, with 7604032 and 623cc04 in turn, three times each. That includes [the flag against a bug of GCC's](bugs/gcc_broadcasts_a_constant_that_ends_in_zeros.md). The host was disturbed, most in the first run after:
MPI's own times varied by up to a factor of three.

| | Before | After | Medians, after over before | Over MPI's, before | Over MPI's, after |
|---|---|---|---|---|---|
| `grid` | 9.24, 8.76, 8.75 | 10.27, 8.99, 10.09 | 1.15 | 0.90, 0.82, 0.82 | 0.92, 0.86, 0.86 |
| `rays` | 5.97, 5.28, 4.70 | 7.54, 4.57, 5.02 | 0.95 | 0.94, 0.89, 0.79 | 0.98, 0.79, 0.81 |
| `latency` | 0.33, 0.50, 0.36 | 0.89, 0.35, 0.34 | 0.97 | 0.55, 0.62, 0.56 | 0.45, 0.60, 0.58 |
| `skew` | 2.87, 3.28, 5.34 | 6.93, 3.21, 4.89 | 1.49 | 0.83, 0.81, 1.32 | 1.07, 0.90, 1.21 |
| Geometric mean | | | | 0.79, 0.78, 0.83 | 0.81, 0.78, 0.84 |

`skew` varies twofold on both sides, so its median says little. Its best runs differ by 12%.

After each of those runs, `grid`, which sends the most, ran again with a build that does not hash its messages: 9.11, 9.61 and 9.14 s, or 0.87, 0.94 and 0.84 of MPI's time. So the checksums cost it
10% by the medians of the seconds, and nothing by those of the ratios. The runs differ by as much, so all that can be said is that they cost at most about a tenth.

### At the end
The same command, with 7604032 and 2e7f393 in turn, three times each. The fixes after that change nothing that this job does while all goes well, but for one more hash of its outputs.

| | Before | After | Medians, after over before | Over MPI's, before | Over MPI's, after |
|---|---|---|---|---|---|
| `grid` | 7.44, 7.65, 7.46 | 9.22, 8.31, 9.02 | 1.21 | 0.80, 0.65, 0.79 | 0.98, 0.88, 0.85 |
| `rays` | 4.99, 4.69, 5.58 | 4.65, 4.30, 4.37 | 0.88 | 0.89, 0.86, 0.81 | 0.84, 0.86, 0.77 |
| `latency` | 0.28, 0.32, 0.61 | 0.70, 0.36, 0.35 | 1.13 | 0.48, 0.51, 0.51 | 0.91, 0.56, 0.62 |
| `skew` | 3.02, 2.81, 4.82 | 3.17, 3.12, 3.25 | 1.05 | 0.82, 0.86, 0.82 | 0.90, 0.90, 0.93 |
| Geometric mean | | | | 0.73, 0.71, 0.72 | 0.90, 0.79, 0.78 |

## The everyday programs
`bench/everyday/versus.py -n 1 --repeats 1`, with 7604032 and 2117b2f in turn, three times each. All checksums were right. The geometric mean over plain C++ was 1.14, 1.12 and 1.15 before, and
1.13, 1.15 and 1.15 after. Single programs vary too much in such runs to compare, but the worst, `locate_events`, was worse in all three: 4.06, 3.97 and 4.30 before, and 5.13, 4.70 and 5.06 after.

They were measured again in the same way at ded36d5, after the fixes for storage and rounds: 1.17, 1.15 and 1.15 before, and 1.14, 1.14 and 1.15 after, with all checksums right. This time
`locate_events` was 3.60, 4.62 and 4.04 before, and 3.87, 4.56 and 4.44 after, so its earlier difference is within the noise.

At the end, at 7365034: 1.14, 1.13 and 1.12 before, and 1.18, 1.16 and 1.17 after, with all checksums right. `locate_events` was 3.46, 4.20 and 4.13 before, and 4.62, 4.76 and 4.48 after.

## Other checks of the fixed source
- **The simulator:** seeds 30,000,000 to 31,999,999 are clean with the protocol of 344a30e. Two batches first crashed, and passed once a schedule that expected a stop allowed for a job that has finished (seed 30124886).
  With the last protocol, that of 7365034, seeds 50,000,000 to 51,999,999 gave one alarm: [a pause, with nothing lost](bugs/woken_coordinator_lists_every_machine.md).
- **A minimal Debian 12 root,** with nothing but a clone of 8de79b9: `scripts/demo` gave the right answer. `scripts/test` passed but for [one race in a test](bugs/copy_of_addresses_races_with_a_draft.md), since mended.
  At 7365034 the demo was right again, and 5,033 tests passed. One that was expected to fail passed, since it ran close to its limit on processor time; it is now an ordinary test.
- **The NumPy oracle:** 21,550 programs, and none differed: seeds from 12,000,000 at 320a77c (13,960), and from 13,000,000 at ea1adcc. To afford so many, only one program in 29 had its kernels optimised by `g++`.
- **The random programs with low thresholds:** 21,560, on the same builds and seeds, and built in the same way. `compare.py` flagged 23, each of which was read. None gave a wrong value:

  | Programs | Difference from the interpreter | One seed |
  |---|---|---|
  | 8 | The same error at the same place, but its note lists other indices, or lists them in another order. The manual now says so | 12003113 |
  | 7 | An empty axis makes several parts fail, and another is reported. In one, the report is of the subscript that stood in for a division by zero | 13004769 |
  | 4 | A part that is the same at every index fails although the region is empty, as the manual allows | 12007209 |
  | 3 | The manual's error for a NaN that first meets unstored zeros in a loop | 12011583 |
  | 1 | `min` meets both 0 and -0 | 12002771 |

- **ThreadSanitizer,** at 320a77c: the threaded parts pass (944 tests, and the unit tests), with no race. Its only reports were of a crash that a test means.
- **AddressSanitizer and UBSan:** the whole suite ran at f565d24, and 4,566 tests passed. The only reports were two divisions by zero inside HDF5, on damaged files. Eight tests of files ran out of time. One was traced:
  it starts 1,500 processes for HDF5, and a sanitized one takes 0.3 s to start. At 7365034 the 154 newest tests ran, with no report; two cannot start under their limit on memory, and are now skipped there.
