# A raised inner limit that was read into a `let` added no trips

**Found by.** A check of a fix.

**Showed.** A finished job printed the new limit beside the old result, with status 0. So did 0.2.0, and so did a limit that ended its loop by `break`, `return` or a flag, or that bounded an `each`, a reversed loop or a loop without arrays.

**Cause.** One search answered two questions: does a loop's end depend on the tunable, and can the job enter that loop again? It knew only the spellings for which both hold, and took all else for harmless.

**Fix.** The first question is now a forward slice (`cli/dependents.h`). The second lists the loops' heads that are tested again, and the workers say whether `break` left the last loop. If the first holds and the second does not, the job runs from the start.
We first thought of following values through arrays too. Every coefficient of a solver would then be a limit.

**Cost.** Such a change costs the whole run. A weight in a scalar misfit that a line search tests now counts as a limit.

**Test.** `test_a_raised_limit_counts` and the next two in `tests/launch/test_late_changes.py`.
