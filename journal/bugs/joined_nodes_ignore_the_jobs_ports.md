# Nodes that joined ignored the job's `--ports`

**Showed.** They and their workers listened anywhere.

**Cause.** Only Tessel's own launchers passed the option on.

**Fix.** The range lies in `keys/ports`, so a copy has it too, and is the default of every node.

**Cost.** None.

**Test.** In `tests/launch`, test_terms.py: `test_nodes_that_join_keep_to_the_jobs_ports`.

**Found by** the independent review of 7604032.
