# Random tests with low thresholds

Many paths are taken only by large arrays, which the interpreter is too slow to check. `TESSEL_LOW_THRESHOLDS` (`base/thresholds.h`) lowers about thirty
sizes at which lowering and the runtime change their ways. `tests/random/compare.py --as-large` sets it, and also draws the statements of `hazards.py`:
transforms and calls with several returns followed by a masked store, sums of mixed precision, and loops that end only because of a guard or an `assert`.

With those thresholds put into the source of 7604032, 7 of 20 such programs failed: three wrong answers, two crashes, a false error and a hang.
The first 200 on the mended source found [a crash](bugs/keyed_reduction_of_sixteen_complex_numbers_crashes.md) that nobody knew of.

Not lowered: the size of a block, which buffers depend on; the length from which a transform is split, which changes its bits; and the sizes of the sparse formats.

## Two errors in one program
The generator draws at most one statement that fails, but an empty axis can make several divide by zero (seed 45). The interpreter reports the first, and a fused
run may reach a later one before it. That cannot be otherwise while neighbouring reductions share a round: in `a = sum(x div max(y)); b = sum(u div v)`, the pass of `b` comes before the last pass of `a`.
No document promised an order, and the manual now says that there is none. `compare.py` does not simply excuse the case. All else must be the same, and it
takes out each blamed statement in turn: the other must then fail in the same place in the interpreter and in both compiled runs. So a missed or invented error still shows.
