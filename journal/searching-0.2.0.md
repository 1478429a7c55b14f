# Searching 0.2.0, and its fixes

Three models searched 074b70fd for about an hour each, and others then tried to break the fixes. Each find has its file in [bugs/](bugs/).

## The release
| Subject | Finds | Tried without a find |
|---|--:|---|
| The language and the runtime | 1 | 230 generated and 761 mutated programs against the interpreter; 137 jobs with 530 recoveries |
| Clients and formats | 17 | About 12,000 resident calls, and 2,815 reads and writes of random files |
| The operator's tools | 17 | Kills inside `export` and `clean`; upgrades of a tarball; low limits on descriptors |

The promise check ran 502 fresh seeds, and flagged 77: 72 for `*.replaced-*.h5` among the outputs, and five for other known bugs. This project's own campaign ran 80 seeds, and one at 1,000 processes, with no finding.

The argument that [an unheard save](bugs/unheard_save_is_forgotten.md) has no cure was checked. It holds only if every copy is put back, and had hidden [a case that has one](bugs/one_old_disk_outvotes_a_paused_machine.md).

## The fixes
| Subject | Finds |
|---|--:|
| The language, the compiler and the solvers, twice | 7, then 5 |
| Saves between iterations, in 694 faulted runs | 5 |
| A job's history, twice | 8, then 3 |
| Files, twice | 14, then 14 |
| The fixes of those finds | 6 |

So checks of fixes found more than the searches did, and about half of those finds were made by the fixes. No subject's last check was dry.

**What kept failing.** Each rule that tells a table's title from a row was widened for one file and then narrowed for another, three times over. Lists of words do not converge; the reader needs fewer such rules.

## Leads that nobody has followed
- A record's spread reduction drops an `assert` in `combine` that the interpreter fails.
- `lsqr` says `converged` with a singular preconditioner, or a transpose that is all zeros.
- `outputs.kept` keeps one more superseded output for each raised limit.
- A kill inside `clean` leaves remnants that the next does not list.
- `export` lists internal variables. A program that is given as text cannot import relative files.
- A compiler's wrapper with `-flto` is called a bug in Tessel.
- `keep` tests for a kept build before it takes the lock, and so races with that build's removal.
