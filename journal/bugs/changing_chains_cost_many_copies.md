# Chains of reads that kept changing cost many times a whole copy

**Showed.** Five iterations that trace 6 rays through a model of 2,000 by 2,000 did not end in 100 s; they had taken half a second. With 200 rays a process received 719 MB in place of 117.
Eight walks of 1,500 links took 10,225 rounds and 556 MB in ten iterations, in place of 21 and 43.

**Cause.** [The search for long chains](loops_that_need_little_take_whole_copies.md) fetches all that is wanted again in each pass, yet reckoned such an element as a sixteenth of a copied one. And its allowance began afresh in each run, so a chain that stayed just within it spent it every time.

**Fix.** A wanted element counts as four copied ones in each pass that misses. Waste is carried from run to run, and a 64th of a copy is written off in each.

**Cost.** Such loops end on whole copies, as they did before. The three take 44, 18 and 644 rounds, and at most a fifth more bytes than with copies from the start.

**Test.** `test_chains_that_keep_changing_cost_little_more_than_a_copy` in `tests/at_scale/test_fetched_tables.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
