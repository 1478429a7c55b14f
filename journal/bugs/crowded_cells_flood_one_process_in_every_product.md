# Crowded cells flooded one process in every product

**Found by.** A search of 074b70fd.

**Showed.** A matrix's long rows shared a few neighbouring columns. One of 64 processes received 30 times the mean in every product. The answer was right.

**Cause.** Only the home side was cut by its nonzeros. The other was cut evenly, so one tile owned nearly all the positions that other tiles have slots for. And a scatter plan took every leaf on a machine straight to its owner.

**Fix.** [Two things](../crowded-owners.md): that side is cut by its slots if they crowd, and a crowded owner gets deputies in any scatter plan.

**Cost.** Such a matrix's sums change in their last bits. Set-up samples the slots once more.

**Test.** `tests/at_scale/test_crowded_columns.py`: `test_products`. `Scatter.DoesSoThroughDeputiesWhenLeavesCrowdOnAFewOwners` checks the order of combination.
