# Searching the restructured code

Three models searched 16550526 for about an hour each. Others then tried to break the fixes, and the restructuring of names, records, a job's history and partial updates. Each find has its file in [bugs/](bugs/).

| Search | Finds | Tried without a find |
|---|--:|---|
| The core under faults | 10 | 730 seeds of the promise check, of which 12 were flagged and explained; 780 runs with about 3,700 resumptions |
| Clients, formats and the library | 10 | 248 resident jobs, 66,000 linear solves and 2,594 damaged files |
| The operator's tools | 21 | About 250 random lives of jobs, and 40 requeues under Slurm |

| Check of fixes | Finds |
|---|--:|
| The language, twice | 6, then 5 |
| A job's life | 9 |
| Saves, scatters and hangs | 8 |
| Both of those again | 11 |
| Files, twice | 10, then 9 |

No check was dry, and most of their finds were made by the fixes. Kills, pauses and cuts alone changed no result.

**What kept failing.** A second command for a finished or failed job: each rule for what it may take back broke another case. Calls that get an index of one field of a record. A table's line of units.
And the choice of storage under a tunable, which took three fixes.

**Sanitizers.** At c4a4c760 the unit tests and the first 30% of the other tests ran under ASan and UBSan, and the run was then stopped for lack of cores. Its one report was a stack overflow in the checker's unit test, so `scripts/sanitize` now allows a larger stack, which was not tried. Two other tests failed, and were not identified. TSan was not run.

## Leads that nobody has followed
- `tessel stop` on a copy of a running job's directory stops the original. A transient failure of `srun` is called the user's mistake. `--ssh 'ssh -n'` waits without a word.
- `export` takes an older save within the same iteration unasked.
- `export` of a backup whose scratch lies elsewhere now needs `--scratch`. A host runs its own kept build without testing the folders above it.
- A resident `each` over a large sparse matrix ran out of memory. A vast `max(A * x[j] * x[i])` is refused for 8 TB.
- Updates are refused after two complementary row filters.

Two older leads are no bugs. A compiler's wrapper with `-flto` works. And `lsqr` cannot tell a transpose that is all zeros from a solved problem, for which there is `dot_product_test`.
Nor are three more. A Hermitian `.mtx` mirrors with -0i, which is the conjugate. An output whose `scale_factor` its user changed counts as intact, so the change stays. And an integer that equals `_FillValue` is how a program marks a gap.
