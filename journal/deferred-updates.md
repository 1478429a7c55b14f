# Putting an update off for a trip

**Problem.** On `grid` the sweep runs at the speed of memory: 805 MB of `r`, `p` and `m`, read and written, in 7.7 ms, or 110 GB/s where a triad gets 104 to 114.
Only fewer bytes can help. Nothing in the recurrence reads `m`, and the next sweep reads the old `p` anyway, just before it overwrites it. So `m` can take two
steps at once, in every second sweep: 40 bytes a cell for 48. A prototype in plain C++ had gained 0.87. [Fusion](fusion.md) had seen this, and left it, because
the mean and variance of `m` are logged in every iteration, a branch takes its histogram, and a checkpoint may fall anywhere.

## The designs
| | |
|---|---|
| Unroll the loop by two, or give it a lazy body and a full one | Every kernel twice, and products and reductions that are fed in two places. Not built |
| One kernel for both steps, with the new `p` computed a second time | Three versions of the sweep: neither step, one, and both. Not built |
| **Stages that run only if a flag is true** | One sweep, with a stage before `p` is overwritten and one after. `m` is in cache between them |

Three things had to be settled.
- **Bits.** A reduction's grouping follows its stage's skew. The late stage must run as far ahead as the one that overwrites `p`, so the timely stage and the pass at the
  loop's exit get that skew too, and `--no-fusion` copies it as it does all skews. Which trip is lazy then changes no bit. The last bits of the moments of `m` differ from 3fed95f2's; `m` itself does not.
- **The log.** Renaming the variables of a copy of its statements fails for a function that reads a global. So the copy runs as it is written, between statements
  that put the kept values into its variables and take them out again. It may only compute and store. A `print` is never put off, since a user waits for it, and since an error in
  the next trip would come first.
- **The branch.** Catching up inside it would need a round in mid-trip. Its condition is computed before the sweep instead, and such a trip is never lazy. If the condition depends on
  that trip's reductions, the loop is left alone.

All that is due lies in the frame and in live arrays, so checkpoints needed no change.

## What it gains, by itself
Milliseconds an iteration, 32 processes of one Zen 3 EPYC, no checkpoints. The pass was switched off and on in turn, three times; each run had 400 iterations (600 on `skew`, 8,000 on `latency`).

| The one-sweep loop | Without | With | With over without |
|---|---|---|---|
| `grid` | 10.86, 9.91, 10.14 | 9.35, 9.03, 9.08 | **0.90** (0.86-0.91) |
| `skew` | 4.63, 3.99, 3.62 | 3.88, 3.66, 3.38 | 0.92 (0.84-0.94) |
| `latency` | 0.143, 0.150, 0.127 | 0.145, 0.120, 0.123 | 0.97 (0.80-1.01), which is noise: it runs from cache |

The bytes alone would give 0.85.

## Where it applies
The update must read its own array, and inputs that the next trip's sweep reads before it changes them, under the same name or after a swap. So it also takes a running peak or
an image that a wave solver adds to at each step.

It does not apply if the input is overwritten in another sweep than the update's: the late step would fetch `m` in one pass and the timely step in the other. That rules out the example's two-round loop, the
textbook form and LSQR. [The roofline](main-job-roofline.md) counts what is left there.

`tests/random/test_deferred_updates.py` puts logs, branches and exits wherever they could see a stale value. About a third of its loops are transformed.
