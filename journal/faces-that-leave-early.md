# Faces that leave while the sweep runs

**Problem.** At 64,000 tiles a machine sends about 2.2 MB of halo in an iteration, which is 0.7 ms of a 25 Gb/s link. [Instalments](across-machines.md) were to hide three quarters of that
behind the sweep. But an instalment needed 48 KB, and a tile's face for one neighbour is usually shorter.

We had estimated that 12% left early. `count_balance 2714 2620000 64000 32 16 FILE`, which calls the real cutter, counts **40%**: tiles keep their rows long, so some faces are large.

## What was built
- What is ready of a message before the last eighth of the sweep leaves as soon as it is, from 2 KB. So a face along the sweep is two messages, and the first plane is still one.
- The sweep looks for final faces every 4 blocks. It used to look once a slab of 32, and a typical tile has only seven slabs, so the seventh eighth left at 94% of the sweep. The model had never charged for that.

| | Before | After |
|---|---|---|
| Share of the halo that leaves early, counted | 40% | **71%** (70% with four halvings of a box, for five) |
| An iteration on 2,000 machines, replayed by `bench/whole_job`, ms: 25 Gb/s | 6.52 | 6.47 |
| The same with the nodes' noise, one seed | 6.81 | 6.47 |
| 10 Gb/s | 10.37 | 10.19 |

**The target of 75% is missed, and the overlap alone gains 1 to 2%.** The model's iteration waits for the busiest station's sums, and not for the halo.
We do not trust the row with noise, which is three iterations of one seed.

The late 29% is each tile's last plane, which is its largest face, and the last eighth of its sides. Sixteen instalments should count about 75%, but we did not build them:
the last sixteenth of a sweep is too short for the link to carry what would leave then, so the count would improve and the iteration would not.
Sweeping the last plane first would hide it, but changes the order of a tile's reductions, and a pipeline's stages must run in order.
It was left so at 0.4.0, since [the disks alone](the-large-save.md#the-second-round) then set the modelled command's pace.

## What it costs
Where the network is loopback, a message is processor time and nothing overlaps. Seconds of solving at 32 processes, without checkpoints, on a quiet machine; four runs in turn, with equal bits:

| Simulated machines | Before | With short faces sent early | Medians' ratio |
|---|---|---|---|
| `grid`, 2 | 1.84, 1.71, 1.76, 1.80 | 1.86, 1.86, 1.86, 1.82 | 1.04 |
| `skew`, 2 | 1.39, 1.25, 1.19, 1.24 | 1.30, 1.23, 1.38, 1.36 | 1.07 |
| `grid`, 8 | 1.83, 1.89, 1.89, 1.83 | 1.81, 1.93, 1.92, 1.79 | 1.00 |
| `skew`, 8 | 1.57, 1.71, 1.44, 1.43 | 1.53, 1.69, 1.60, 1.51 | 1.04 |

Only the first row is beyond the scatter. So short faces go early only from 8 machines, where each has neighbours on three sides or more. With fewer, an instalment still needs 48 KB.
That last form was not timed, so we do not know how much of the first row was the more frequent looking.
