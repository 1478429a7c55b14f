# Trying put-off trips, tallies and the last speed changes

A model that wrote none of them tried the last changes to the compiler and the runtime before 0.4.0, for about 25 minutes on 5 busy cores.
It read each diff for ways to go wrong, ran those guesses, and then ran random programs. **It found two bugs, both in
[put-off trips](kept-states.md), and both are mended.** Reading found both, and 940 random programs found nothing.

## What was wrong

**A spectrum moved under waiting trips.** A save inside an iteration first moves a transposed spectrum back to its region's layout. That happened
before the sweep caught up, so the waiting trips were bound to freed memory. With the usual thresholds, a masked update of a spectrum in a long
inner loop stopped with "a trip that is put off has lost its binding". With a save at every trip, the workers aborted.
The executor now catches up before it moves one. The test is a new program in `tests/faults/test_long_iterations.py`.

The first four programs missed it: their update was deferred to every second trip, which keeps a spectrum from staying transposed.

**A save could rest on a flipped bit.** A trip's reads were noted when it was put off. The check at the end of the loop then forgot them, while up
to 15 trips still waited. If an input was damaged after that, and a later loop saved, the trips read the damage and the save's check left it out.
The last check did find the flip, but the job went back to that save, and **ended with status 0 and wrong values**.
Catching up now notes the reads again. The test, in `tests/faults/test_flipped_bits.py`, failed 3 times of 3 before and passed 35 of 35 after.

By the source, a replay's dry trips have the same gap, so they now note their inputs too. No trial of that gave a wrong answer before the change, and
we did not find out why. So that half has no test.

Both bugs have one cause. `can_lag_past` knows what each *step* needs, but not what happens between steps, or inside the end of an iteration.

## What held

| Trial | Compared with | Result |
|---|---|---|
| 300 new random loops, 202 of which may put trips off: masks, kept states, records, changing regions, `break`, swaps, calls, recursion, `each`, scans, scatters, products, transforms and writes | The build before these changes, bit for bit | Equal |
| 140 new random loops of reductions by key: 12 patterns of keys, 0.001 to 20 keys for each element, masks, merged scatters, up to 70 trips | Likewise | Equal |
| 500 fresh seeds of `tests/oracle` | NumPy | Equal |
| A worker killed, a tunable changed, a stop, an export, a resize and a raised limit, in one job with put-off trips and a thin table; 4 times | NumPy | Equal, also the export and the log |
| Counts by key at the limit of 32-bit tallies, just past it, and of 4.4 billion elements | Arithmetic | Right |
| Put-off trips with `--flush-subnormals`, `--trap-nan`, `--threads` and `--profile` | The earlier build | The same lines and error |
| Such loops in a resident job's calls, with an early `return` and a failure | NumPy | Equal |
| `min_at`, `max_at`, `top_k` and a declared reduction over named, masked and strided windows | `--interpret` | Equal |
| The main job on small `skew`, `rays` and `latency`: shared memory, sockets, and replays of depth 3; usual and low thresholds | The earlier build, and the checker | Equal bytes |
| More seeds of `test_put_off_trips` (30), `test_keyed_tables` (20), `test_keyed_loops` (15), `test_replays` (48) and `test_recovery` (20) | Their own references | Equal; one program was too short to interrupt |

Each of the new random loops ran three ways: on up to three processes, on three threads, and with saves. About three in ten were large, with the usual thresholds, and most
of the rest had low ones. They and the oracle ran before the second fix.

With `TESSEL_REPLAYS=64`, `test_many_of_those_loops_have_windows_and_replays` fails: 7 of the programs replay over an inner region, and it wants 8.
It counts what the generator draws, and passes with the default 16.

## Not tried

- Non-temporal prefetches at their real threshold, which needs a larger matrix. Low thresholds turn them on.
- Whether the clock chooses a good depth of replay. Only the bits were compared.
- A kill in a loop whose dry trips pass a `Prepare`.
- Lost machines or disks, and the sanitizers.
