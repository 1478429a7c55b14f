# The main job against MPI: where it stands

Every figure is Tessel's time over the rival's, from runs made in turn on a 32-core AMD EPYC that other tenants share. Their
load came and went: it made some runs several times slower, for both solvers. Runs shorter than 8,000 iterations count
start-up for more than the real job does, which costs MPI about 0.4 s and Tessel 0.1 to 0.5 s. The commands are those of
`versus.py`, run from a script that made each input only once.

## The baseline
`bench/BASELINE` is 27c4d37, the first commit that did the whole job with checkpoints. One pair each, 600 iterations (8,000 for
`latency`), answers not checked:

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| No checkpoints | 0.88 | 1.21 | 1.02 | 0.99 |
| Checkpoints | 1.05 | 1.23 | 1.16 | 1.13 |

Timed in turn against it, with checkpoints, 297cf59 took 0.73 (0.63-0.84) of its time on `grid`, 0.51 (0.43-0.66) on `rays` and
0.41 (0.41-0.61) on `skew`, over 200 iterations. The machine was very busy then. On `latency` both took 23 s to over 60 s for 4,000
iterations, some twenty times their usual, and neither was faster; the rival was not run in that spell.

## Now, at 32 processes (682609b, a fresh seed, every answer checked against the rival's)
| | `grid` | `rays` | `latency` | `skew` | Geometric mean |
|---|---|---|---|---|---|
| Checkpoints, all 8,000 iterations, machine quiet, one pair | 0.88 (124 s) | 0.68 (39 s) | 0.85 (2.4 s) | 0.72 (25 s) | 0.78 |
| Checkpoints, 600 iterations (8,000 for `latency`), machine busy, 3 pairs | 0.97 (0.93-1.01) | 0.88 (0.72-0.90) | 0.73 (0.70-0.85) | 1.04 (0.80-1.09) | 0.90 |
| No checkpoints, likewise | 1.01 (0.77-1.15) | 0.76 (0.70-0.97) | 1.15 (0.69-1.54) | 0.84 (0.67-1.14) | 0.93 |

The `latency` figure in the first row is the quietest of the three pairs in the second. The targets were no shape above 1.0 and a mean
of 0.8. **With checkpoints they were met in the one quiet, full-length set and missed in the short, busy ones. Without checkpoints they
were missed**, and the full length was not run. `grid` without checkpoints is a tie in every careful measurement: 2.64 s against
2.61 s of solving over six quiet pairs ([lending-cores.md](lending-cores.md)).

Tessel with checkpoints over Tessel without, in the quietest round: `grid` 1.28, which misses the aim of 1.2; `rays` 1.12; `latency` 2.7.
(`skew`'s run without was disturbed; an earlier commit gave 1.14.)

## Where the time goes
Shares of the mean process's solving time, from `--profile` at 119f328, without checkpoints.

| | Sweeps of the grid | Products outside them | Waiting in rounds and exchanges | Histogram | Other |
|---|---|---|---|---|---|
| `grid` | 63% | (inside the sweeps) | 29% | 5% | 3% |
| `rays` | 12% | 57% | 27% | under 1% | 4% |
| `latency` | 34% | 10% | 32% | 9% | 15% |
| `skew` | 52% | 4% | 37% | 2% | 5% |

On `grid`, 64 bytes a cell over the whole iteration is 81 GB/s, two thirds of the 121 GB/s that the triad reached; ghosts, the operator
and the histogram come on top. Its waiting is not idle capacity, since memory stays saturated meanwhile. Prefetching, block shapes and
dynamic balancing were all tried and gave nothing ([fusion.md](fusion.md), [lending-cores.md](lending-cores.md)). What is left there is
the padding of rows (3% of the bytes) and the histogram. The gains on `rays` and `skew` are in [sparse-placement.md](sparse-placement.md)
and [sparse-formats.md](sparse-formats.md); part of them comes from values that repeat in this operator, which other data may lack.

## The other targets (297cf59, machine busy, 3 pairs, answers not checked)
Solving time only, since these runs were 40 to 80 iterations long (1,000 to 2,000 for `latency`). Tessel's includes writing its
outputs and first touching its arrays, and the rival's does not. Tessel's set-up is slower: 1.5 to 3 s against 0.6 to 1.3 s on one process
for `skew` and `rays`.

| | `grid` | `rays` | `latency` | `skew` | Target |
|---|---|---|---|---|---|
| 1 process | 1.29 (1.09-1.39) | 0.67 (0.62-0.90) | 1.58 (1.26-1.80) | 0.88 (0.54-0.94) | 1.1: **missed** |
| 8 processes | 1.02 (0.98-1.06) | 1.11 (1.04-1.12) | 1.19 (1.19-1.20) | 0.85 (0.83-0.95) | 1.1: **missed** |
| PETSc over the textbook form | 2.3 (1.7-3.2) | 1.2 (0.9-2.0) | 0.9 (0.6-1.9) | 1.7 (1.1-1.8) | 3: **missed** |

Those fixed costs weigh most in the last row, whose runs took about a second; it should be measured again with longer runs on a quiet machine.

At 1,000 processes on the one host, 200 iterations took Tessel 14 s on `latency` and 17 s on `skew`, of which 5.5 s and 9.9 s were solving.
The rival had not finished when it was stopped at 85 s, so the whole-command ratio is below 0.2, and the ratio of solving times is unknown.
Those two answers were not checked. Separate machines are in [separate-machines.md](separate-machines.md). The fullest process peaked at 69 MB on `rays`
against the rival's 72, and at 44 MB on `grid` against 46.

Not measured: the slowest 1% of iterations with checkpoints on.
