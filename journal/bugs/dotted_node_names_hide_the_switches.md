# Dots in nodes' names hid their switches

**Found by.** A search of 074b70fd.

**Showed.** Machines called `n0.ib` each had a failure domain of their own, so both copies of a tile could lie under one switch, unannounced.

**Cause.** `SLURM_TOPOLOGY_ADDR` was cut at its last dot.

**Fix.** The node's own name is taken off its end. Counting the parts of `SLURM_TOPOLOGY_ADDR_PATTERN` would have failed for switches with dots.

**Cost.** None.

**Test.** `test_dots_in_the_names_of_nodes_do_not_hide_their_switches` in `tests/launch/test_sbatch.py`.
