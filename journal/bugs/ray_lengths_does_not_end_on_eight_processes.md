# `ray_lengths.tsl` did not end on eight processes

**Found by.** A benchmark of untuned programs.

**Showed.** It took a second on one process, and had not ended after a minute on eight.

**Cause.** A call that misses another worker's element goes on with a zero in its place, to show what else it will read. On zeros a ray never moves, so it used its whole allowance of trips. That grows eightfold with each pass, to a million, and each of 60,000 rays had it anew. The limit on look-ups in vain was tested only between blocks.

**Fix.** Each call that runs out halves the allowance of the rest of its pass, down to 256. Every loop with fetched tables goes through that one place, `Attempt::must_stop`.

**Not chosen.** One allowance for a whole block would also charge long loops that do end, and they would need more passes to find their elements.

**Cost.** None for loops that end by themselves.

**Test.** `tests/runtime/test_runaway_work.py`.
