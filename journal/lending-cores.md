# Lending cores to slower workers: built, and removed

## The problem
On `grid` at 32 processes a quarter of the time is spent waiting in rounds. The tiles are nearly equal, but the cores are not:
in one run on a shared Xeon, the workers' busy times fell in three groups, at 1.1, 1.7 and 2.6 s, and differently in the next run.
The rival's split is static too, so balancing as we go looked like the one way to beat it on this shape. Threads, which already share
out the second sweep's slabs, seemed to agree: 2 processes of 16 threads took 3.3-3.6 s where 32 processes took 4.0-4.1 s.

## The design
Workers share no arrays, so they cannot take one another's slabs. Instead each kept two threads asleep. A worker that finished a
sweep picked the one with most slabs left, moved one of its threads to its own core, woke it, and slept. Slabs combine in a fixed
order, so no bit changed. In a sweep with a lead, the borrowed core ran only the lead. It is commit c06d327; 2b458c1 removes it.

## Numbers
Seconds of solving for 200 iterations at 32 processes on a quiet AMD EPYC. Median (range) of 6, the variants in turn.

| | `grid` | `skew` | Second sweep of `grid`: slowest worker over the mean |
|---|---|---|---|
| No lending | 2.64 (2.60-2.76) | 0.63 (0.56-0.66) | 1.13-1.26 |
| In sweeps without a lead | 2.64 (2.61-2.65) | 0.62 (0.58-0.66) | 1.01-1.03 |
| In all sweeps | 2.64 (2.63-2.66) | 0.62 (0.58-0.69) | 1.01-1.02 |
| The rival | 2.61 (2.56-2.77) | 0.83 (0.77-0.96) | |

On the Xeon, whose own speed was changing, five rounds gave 1.33-1.66 s without lending, 1.33-2.14 s without leads and 1.70-1.87 s in all sweeps.

## Why it lost
It did balance the sweep, and the sweep took as long as before. So the waiting was never lost time: memory is the limit, and the
bandwidth that a finished worker leaves goes to the others. The wrong guess was to read a profile's waiting as idle capacity.
On `grid` only fewer bytes can help.
