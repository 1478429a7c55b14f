# The sanitizers, before 0.4.0

No sanitizer had run on this round's code, and [the last round's runs](a-third-search.md#sanitizers) had left three failures unread and one possible hang.
**Neither ASan, UBSan nor TSan reported anything in Tessel.** Every failure was examined, and none was a wrong answer. But **the runs again did not reach the end:** they had 6 to 13 cores of a machine at a load of 50 to 500,
for 140 minutes, and the builds took much of that.

## What ran
Each cell gives the tests that ended, skipped ones too, and in brackets those that failed. The later builds have `-O1` for the files that had changed.

| Folder | Tests at 89e59ba4 | ASan and UBSan, 89e59ba4 | The same, e7b0391b | TSan, 89e59ba4 | TSan, 0de3482b |
|---|---|---|---|---|---|
| `main_job` | 51 | 51 (2) | 37 | | 10 |
| `runtime` | 350 | 350 (2) | 2 | 350 (4) | 12 |
| `faults` | 676 | 552 (3) | 95 | 603 (26) | 347 |
| `launch` | 710 | 710 (3) | 5 | 709 | |
| `files` | 2,224 | 2,224 (1) | 3 | | 179 |
| `language` | 541 | 265 (1) | | 337 (2) | |
| `compiler` | 413 | 393 | | | |
| `library` | 297 | 263 | | | |
| `sparse` | 486 | 255 | | | |
| `random` | 1,705 | | 129 | | 23 |
| `oracle` | 534 | | 22 | | |
| `at_scale` | 149 | | 6 | | |
| `reductions` | 67 | | 8 | | 3 |
| `nfs` | 4 | 2 | | | |
| `python`, `manual`, `examples`, `diagnostics`, `derivatives`, `docs`, `report`, `editors` | 421 | 421 | | | |
| `promises`, `model`, `install` | 148 | | | | |
| All | 8,776 | 5,486 (12) | 307 | 1,999 (32) | 574 |

The run at e7b0391b has the end-to-end tests that were new since 89e59ba4, but for the simulator's: put-off trips, keyed tables, replays and flipped bits among them. The rest of its `random`, `oracle` and `at_scale` is a sample in shuffled order.
Unit suites: the six with threads passed under TSan at 89e59ba4, and `checkpoint`, `scatter`, `reductions` and `runtime` under ASan at e7b0391b.

**Not run:** the empty cells and the rest of the short ones; `test_simulator.py`; the other unit suites under ASan; and 1,000 processes under TSan (under ASan they passed).
Of what `scripts/sanitize thread` names, that leaves out 41 tests of `main_job` too. Leaks were sought only in `runtime`, `faults`, `launch`, the first run of `main_job`, and the new tests, since the search doubles the time of a short command (0.24 to 0.5 s).
As before, kernels have ASan or TSan but not UBSan.

## TSan had never seen a worker survive
A worker stands by for the next epoch only if it has no other thread. TSan adds one thread at a fork, and another with the process's second. So under it every worker ended with its epoch, and no spare kept one.
Eighteen tests failed for that, and all that a survivor retains had gone unwatched. The worker now allows for those two threads in such a build. The eighteen pass, with no report.

## The other failures
| ASan | TSan | Cause | What was done |
|---|---|---|---|
| 4 | | The search for leaks cannot work under `strace`. Three commands failed as they exited, and one hung there | It is off under `strace`, and all four pass |
| 3 | 2 | Billions of dependent steps in a strip of 64 indices. A trip takes 1,400 ns under ASan, and under 10 ns in a plain kernel, which has vectors. Among them are last round's two of `test_a_loop_whose_work_is_underrated` | Skipped there |
| 2 | 2 | A limit on addresses, under which no sanitizer starts; a bound on memory | Those two lines are left out there |
| | 2 | An array takes 8 TB of addresses, which TSan does not leave. The plain build fails alike under a limit of 1 TB | Skipped there |
| 1 | | 1,500 processes for HDF5. A trip takes 0.38 s, and the test has 1,000 | Skipped there |
| 1 | 2 | Out of time. `each/sparse` takes 16 s of the plain interpreter. `solvers_of_records` was still iterating; on 7 processes the plain build took 57 s, at a load of 70 | Nothing; they were not run again |
| 1 | 1 | A lossy follower was not named in time; see below | Both pass on the later builds |
| | 5 | Our partial build lacked an object that the planted bugs need | Nothing; that simulator has no threads |

Two more mistakes were ours, and are not counted. A unit test of RDMA failed until it had the script's `UCX_MEM_EVENTS=no`. And six tests failed when we updated the tree under a run that had not yet stopped.

**A thin margin.** `test_a_straggler_is_named_and_replaced[network-follower]` waits 120 s, but has only about 60. Its job brakes to a halt at its last iteration, and then no packet is lost, so no debt grows.
On the plain build, at a load of 60 to 110, the test took 36 to 54 s at 89e59ba4 (six runs), and 17 to 37 s after 720aae3d (sixteen runs; 20 to 41 s for a coordinator). None of those failed. The later sanitized builds took 35 and 51 s.
**Wrong guess:** the job's fall to 0.2 iterations a second looked like TCP backing off unnoticed. Its timeouts stayed at 204 to 220 ms, and both failed runs stopped at the same iteration.

## Last round's leads
- The test of `test_names_on_nfs.py` passes under ASan in both its forms, in 612 and 781 s. Last round's failure was not seen again.
- **The possible hang did not recur, and its cause is not known.** `test_an_interrupt_before_the_job_begins_is_answered` passed under both sanitizers. We also sent its signal within 0.3 ms of the pipe's opening, 774 times under TSan and 3,001 times on the plain build, and each was answered.
  Our guess was that TSan puts a signal off while the command waits in `read`. It does not.

## For the next run
- Begin with the ASan build. It took 39 minutes with six compilers, against 15 for TSan's with five, and a few changed headers made us repeat two thirds of it.
- Under TSan our processes once held 41 GB for a moment, while `errors/recursion_with_large_variables` ran.
- Debian's pytest 7.2 has no `tmp_path_retention_policy`. A hook that removed each passed test's folder kept builds and tests under 10 GB.
