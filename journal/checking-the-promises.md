# Checking the promises from outside

**The problem.** The fault tests and the simulator were written with the protocol, and share its blind spots. So someone who
wrote none of Tessel listed what the documents claim, and built [a harness](../tests/promises/README.md) that knows only the public
commands. Its checks came from the documents. The code was read later, only to aim faults and to explain findings.

## The latest result

### With steering, exports and long iterations
The harness learnt [tunables, exports and outputs that go back](../tests/promises/steering.py), [restart points](../tests/promises/points.py) and split iterations. A twin in NumPy gives the values at any iteration, after any changes.
No byte or line was wrong, and no save was lost. At most 50 iterations were, in the runs that were not told to go back. The load was 20 to 180.

| Build | Runs | Faults | Events with the disks verified | Alarms |
|---|---|--:|--:|---|
| `c2b83d46` | 150 `tp`, from 940000 | 808 | 8,279 | 2 |
| Builds up to `ad089556` | 90 `tp`, from 942000, and 62 aimed | | | 1 |
| **`1e68c59c`** | 320 `tp`, from 943000 | 1,456 | 16,574 | none |
| | 2 at 1,000 processes, from 944000 | 4 | 151 | none |
| | 40 `pc`, from 945000, and 12 aimed at restart points | | | 3 |
| `90364e19` | 47 `tp`, from 947000. One more had finished, but was cut short while it was judged | 205 | 2,116 | none |

On `1e68c59c` the reproducers gave the verdicts below again, and the 29 programs of the released manual held.

| | Finding | Found by | Now |
|---|---|---|---|
| 49 | A vote whose name had lost its kind was ignored, and so proved that the job had never begun. If `state.json` lagged and the disks were away too, **the job started from nothing, unasked** | Restoring `test_a_damaged_memory…` | Fixed: any unknown name counts as a damaged vote. A digit that turns into another still goes unseen, since names have no checksum of ours |
| 50 | On NFS 4.2 a worker looked at an output's place just as the publisher renamed over it, and got `ESTALE`. That cost a recovery, and **ended a job without checkpoints** that rewrote a file in each iteration | `tests/nfs` with 400 steps, once | Fixed: it looks again. `test_an_output_may_be_published_while_a_worker_looks_at_its_place` |
| 51 | Each run from a restart point repeats the earlier `tuned` events | `aimed.py points` | Harmless, and left |

| Seed | Alarm | Cause |
|---|---|---|
| 940038 | A node died of SIGTERM | It had been started 13 ms before. The check is unchanged |
| 940077 | The interpreter took over 300 s for the undisturbed run | It had done 595 of 600 iterations, on four crowded cores |
| 941020 | A job started after its end | A change had come just as it finished, and the manual says that it then goes on. `stays_finished` now knows that |
| `pc` 945006, 945016, 945036 | `all.replaced-*.h5` was seen for a moment | The old file's second name, as before. Each had bytes that an undisturbed run gives, and none stayed |

The rewritten pages on guarantees, operating and outputs were read beside the old ones. No promise was lost or narrowed. Only mechanisms went: generations, the order of succession, and a restarted node's wait of 7 s.

#### Tests that had become looser
| Test | What it had lost since release 0.1.0 | Now |
|---|---|---|
| `Referee::only_repeats` | It excused a save by a side that the client had left | Deleted. Every scene passes without it, [seed 168](rival-epochs.md#seed-168) too, and so did 60,000 schedules |
| `fake_crew.cpp` | Staging cost at most 24 iterations, not 98 | Restored. Those schedules had it, and every planted bug is still caught |
| Seed 50899649 | It was dropped for a scene | Back, but it no longer gives its old schedule: with the fix taken out it passes, and the scene fails. So the scene is the stricter |
| `copies_test.cpp` | Any optional piece could be listed and unreadable | Each case names those that must be, and no other may |
| `test_a_full_disk` | It emptied the full disk's copies, and verified the partner's | It also runs on a file system without hard links, where the full disk must keep its own copy, as before |
| `test_a_damaged_memory…` | Only the numbers in the vote's name were spoiled | Also the whole name and the contents, with no `state.json` to help. That failed: finding 49 |
| `test_no_save_is_announced…` | Only the keeper's syncs failed or hung | Also those of every process of the submitter, with progress read from the workers' trace |
| `recurring.tsl` | Its table was shrunk after seed 910029 | Restored. That run had no checkpoints, and the harness took only saves for progress. It now takes 25 traced iterations there, and the seed passes. New seeds with low thresholds keep the small table, whose loops are private |
| `fences.pml` | It went with the fences | `publisher.pml` has its two rules (no older write over a later, none after the end) and four more, under two kills or power cuts. Spin finds no fault in 565,000 states, and finds each of 14 planted bugs. It has one file, and no HDF5 merge |
| P62 | Errors at skipped zeros | Not restored: [the design gave that up](guards.md). It is now marked as narrowed, not held. The tests of N31 keep both of the reproducer's statements, and demand the right value or the error |
| P13 | Status 75 when the submitter's outputs are put back | Likewise, by [writing once](write-once.md). `rewound` weather demands that each such file is named or the status is 75, and that the same command gives every byte again |

Three tests lost a race of their own at a load of 250. The jobs of `test_security.py` now wait until their ports are listed, and `test_an_error_waits_for_a_slow_rank_0` lets a worker have ended.
In `test_a_save_that_only_status_has_told_of…` the machines now take no notes, which is stricter, since those could stand in for `status`.

The others' changes to fault tests from `1bf8c799` to `90364e19` were read, and none is less strict. No referee or checker was touched.

| Changed by its author | Why it is as strict |
|---|---|
| Four tests plant their bugs through one function | The bugs, seeds and complaints are the same |
| `test_a_file_that_arrives_before_a_recovery…` | It has lost the wait that weakened it |
| `test_a_change_waits_for_the_trips_end…` reads its tunable at the trip's head | A loop that uses one is no longer split. The kills and assertions are the same |
| `Pacer.ButSkipsTheSteps…` wants a save after one iteration only at the second failure | The rule itself has changed, for saves that are very dear |
| `test_such_an_error_names_no_new_number_of_a_mesh` is gone, and `Resume.ATrapThatOnlyOneWorkerHadSeen…` resumes from one snapshot | No checkpoint holds an error now, which that test and two others demand |
| `test_a_path_that_is_free_on_a_machines_own_disk…` plants an identical library | One that differed would now be refused for that alone |

**Not covered:** separate machines, a hung disk, the times of P29, `aimed.py layers`, `relays` and `splits`, and a tunable or an export at a split. The later build of N34 is the same code under another hash.

#### Outputs and the reproducers
| Aim | Found |
|---|---|
| The 264 reproducers are right | 256 are, the two on NFS among them. Six can no longer be set up, and have [replacements](write-once.md#tests-that-were-replaced). One is P62 |
| | `unnamed_job_is_deleted_over_a_missing_file` says that it shows, wrongly. The job resumes from its kept input, prints the right sum and ends with 0. With `--keep-inputs off` the script says `right`, and `test_a_job_without_a_name_outlasts_an_input_that_is_away` is that case |
| Every format is right on NFS 3 and 4.2 | Yes, also when a node and then the submitter are killed too, which no test repeats. The test lacked tables, and now has them. Before finding 50 was fixed, one guest without checkpoints had not ended after 20 minutes at a load of 290. That is unexplained; four more have since ended rightly in 3 minutes |
| 80 snapshots write at most 3 times their size | 2.0 times on one machine, and 2.3 with checkpoints, by the kernel's count for all processes |
| A write costs no more after many | 2.2, 2.1 and 2.5 ms of processor time for each of 500, 2,000 and 8,000 files on a busy machine. With checkpoints 8.8, 7.7 and 8.1 |
| The release's nine known issues about outputs | Six are gone, both with another user among them. Two are HDF5's own limits, which `docs/files.md` states. In the ninth, a restored output directory, the files are now named, but the status is still 0 |

### With teams, tunables and shorter recoveries
597 `tp` runs had no finding: 430 on `714df8cf` (seeds from 920000), 60 on `14da10d9` (935000), and on `0ec6b0bb` the first 87 to end from 930000 and 20 aimed at teams (932000). None had 1,000 processes.
They had 3,175 faults, and the disks were verified at 29,624 events. At most 50 iterations were lost.

No campaign changes a tunable, exports, lists a folder or uses a restart point. Those were tried in pairs, by scripts that are not kept. In 140 runs a tunable was changed six times, each just before a kill,
a stop, a move, an export or nothing, with commands from two builds. Every line and file followed from the logged changes. Plain use, with at most one kill, found what faults did not:
[lists that changed](bugs/lists_change_under_a_loop.md), [a change that was not made](bugs/change_after_a_last_each_is_not_made.md) and [an export over a result](bugs/export_replaces_a_result.md).

### With half-kept inputs and private loops
320 `tp` runs on seeds from 900000, at a load of up to 580: 244 on `af255362`, and 76 on builds just before `714df8cf`, two of those at 1,000 processes. They had 1,331 faults, and the disks were verified at 13,070 events.
No byte or line was wrong, no save was lost, and at most 50 iterations were. Nine runs were in `fickle` weather, 60 ran `members.tsl` and three `recurring.tsl`. There were also 48 `pc` runs. Runs that were cut short are not counted.

| Seeds | Alarm | Cause |
|---|---|---|
| 900017, 900063 | Both copies in one rack | Finding 31 again, which the manual allows. The check is unchanged |
| 900055 | A second run stood still | The harness had left its leash on. Mended |
| 900125 | A second run without checkpoints paused | One node had joined at once, and the command never said that it waited for the others, which is the harness's sign to start them. A user would hear of it only after a minute. Not mended |
| 900160 | A changed input was refused | Two drains overlapped, so the job stopped, and a command that resumes checks every input. Both are documented. The check is unchanged |
| 910029 | No progress | With low thresholds the first `recurring.tsl` had no private loop, and took a second an iteration. Its table is now smaller |
| `pc` 900009, 900015, 900035 | `all.replaced-*.h5` was seen among the outputs | The old file has that second name during each rename |

- Hiding that name until the file is kept (`e95624c2`) was a mistake. If the publisher is killed just then, what a late writer adds has no visible name, as two tests in `test_replacing.py` showed. So whoever lists `*.h5` may still see it.
- `members.tsl` gives the same bytes as when it slept for each element, and recoveries still begin inside both kinds of `each`.
- `two_copies` took a copy for new if its name had been removed and made again. It now remembers every name.
- No campaign sees how many members a failure costs, since members leave no trace. [A test showed that it could be all of them](bugs/finished_members_are_run_again.md).

### With kept inputs, the ledger and `each`
540 `tp` runs on seeds from 800000, at a load of 80 to 290: 400 on `321b7118` and later builds, and 140 on `3744f3d5`, two of those at 1,000 processes. They had 1,891 faults, and the disks were verified at 20,563 events.
No byte or line was wrong, no save was lost, and at most 50 iterations were. Eight `pc` runs on `3744f3d5` had no finding. Runs that were under way when a campaign was cut short are not counted.

- 34 runs were in `bereft` weather, 35 had lent inputs, and 15 ran `members.tsl`.
- Nothing outside shows whether an array was saved as differences. A build that logged it restored 672 such tiles in six more runs of `predicting.tsl` and the main job, all rightly.
- Seed 800263 announced save 261 after 384, and then resumed from 384. The probe could not record a rename between two long names, so its power cut removed a synced vote (mended in `6a68a395`).
  A disk that really loses the vote and `state.json` would give the same stale event.
- Seeds 800005 and 800101 were silent for their first 90 s, at a load of up to 250 on a new build. They were probably compiling kernels, but that was not shown.
- Seed 811019 was slow because `members.tsl` slept for each element. Fourteen more seeds ended in errors of the harness, eleven of them from an old probe on the shelf.
- In seed 790123 of another campaign, a node that got SIGTERM just as the job ended died of it. Nothing was lost. That is not mended.

### After release 0.1.0
A checker who wrote none of the work since release 0.1.0 ran beside it, on fresh seeds (from 700000) and at a load of 100 to 260. `pc` is the reviewers' harness, and `tp` is ours.
`tp` first learnt [a cluster's daily routine](../tests/promises/routine.py) and [when outputs may appear](../tests/promises/publishing.py). *Aimed* is `aimed.py routine` and `unnamed`.

| Build | `pc` | `tp` | Aimed | 1,000 processes | Findings |
|---|--:|--:|--:|--:|---|
| `29b0d126`, `14502dcb` | 50 | 110 | 48 | | 42 |
| Three branches, before they landed | 70 | 120 | 15 | | 43, 44 |
| `f03291f1` | 40 | 50 | | 1 | |
| `b6df160b` | 40 | 50 | | | 45 |
| `22532918` | 40 | 49 | | | 46 |
| `bc8f9135` | 80 | 81 | 40 | 2 | |
| `526ad45c` | 50 | 30 | | | 47, by a test that failed once in 60 times |
| **`f24af8f5`** | 31 | 130 | | 2 | none |

No job gave a wrong byte or line, or lost over 50 iterations unless it had finished or was told to. On the last build, of the 252 reproducers that must pass, 245 do; the other seven are below. The 29 programs of the released manual hold.

| | Finding | Seeds | Now |
|---|---|---|---|
| 42 | After a cleaner the copies came back at once, but the pledges and commits only with the next save. A restart of all nodes in between **paused for ever**, and asked for `--accept-older` | 720002 | Fixed in `70addef9` |
| 43 | If the submitter died among its last renames, **`status` said `finished` beside the old outputs**, and no `finished` event ever came | 721001 | Fixed before it landed |
| 44 | A job that ended with an error, after a power cut, left its hidden folder | `pc` 701023 | The same |
| 45 | A spare kept its suspicion, and a crash added only one. So the fifth machine to crash was not replaced, and **the job ended with 70** | 25, 716038 | Fixed in `1a813c3a` |
| 46 | A cleaner that struck during a copy's sync was taken for a failing disk, on three machines at once, and the job paused for 13 s | 717008 | Fixed in `683357cc` |
| 47 | The same during a record's sync, which ended the epoch or cost a spare its vote. It had been taken for a flaky test | | Fixed in `f24af8f5` |
| 48 | By reading: `tessel clean` removed the saves of a job whose file system was not mounted, or whose directory had been moved | | Both are fixed, [the second later](bugs/clean_takes_a_moved_job_for_gone.md) |

All came from the newest code, and none from the older faults: the first 120 runs, with only those, found nothing.
Two of the new programs at first missed the paths that they were written for, so a test now asks `explain`.

**No alarm was a starved timeout.** A wait is renewed by each save, and ends only after 90 s without one. In each such story the job had answered `status` with a reason to pause, and the harness's own steps kept their pace.

| Other alarms | Why they broke no promise |
|---|---|
| `pc` sees `all.replaced-*.h5` for a moment (7 runs) | It is the old file's second name. From `22532918` on a copy of `pc` was used, which holds that file to the versions of `all.h5` and still allows none at the end |
| `pc` 700009 reaches its pause limit under ssh | It had four commands attached, and so gave none to restart the host |
| A disk is cleaned, and its partner killed 0.1 s later (720016) | Both holders were lost within the second that the manual allows (X31). `cleaned` now waits for the copies |
| SIGTERM ends a command, or a node that has already reported the stop, by that signal | Neither is promised otherwise. Both are now accepted |
| A job finishes just as it gets notice or is cleaned, and is then run again on empty disks (716041, 725030) | A finished job may go back (X15). The harness no longer does that |
| `sick` and `harried` runs before those features had landed | |

One `hail` run was not judged, since the new pacer gave it 300 recoveries and the check of copies took over 12 minutes. That check is now quicker, and the seed was clean on the next build.

| Changed by its author | As strict? |
|---|---|
| The simulator's six new schedules, three new models, six planted bugs, and new fault tests; `versus.py --strangers` | They only add. Planted bugs whose code moved are the same bugs |
| `test_a_scratch_directory_erased_under_a_running_node` | Stricter: it then loses the partner too |
| `test_all_that_a_cleaner_took_is_back…` accepts a later record too | Nearly: a lost or older one still fails, and so would finding 47. A save in flight may now stand in for the mending |
| `test_a_full_disk` | Not alone: it now verifies the partner's copy, not the full disk's. A new test and `tp` failing_disk do that |
| `misleading.c` damages a parcel's list; it replaces `garbled_header_spoils_a_saved_copy` | Yes. The test fails unless the damage is noticed, and a unit test damages every byte |
| The woken coordinator's expected failure is a scripted case, not a seed | Yes |
| Three tests of changed inputs now use an input that is read again, or change it later | Yes, for the new contract |
| `test_memory.py`, `test_moments.py`, `test_saved_state.py` and `test_directory.py` watch the stage | Yes |
| `fences.pml`, the referee's rule for writers, and its planted bug are gone | The fences are too. But no simulated schedule now has outputs, so only a unit test and real processes check the publisher |
| [Five reproducers](write-once.md#tests-that-were-replaced) that wait for a worker to replace a file | Yes: their tests keep the fault, and the final value |
| The tests of lost outputs expect a notice and 0, not 75 | **No**, by the new contract (X28) |
| `stray_key_or_store_at_a_zero_goes_unreported` shows its bug | **No**, by the new contract (X29) |

**Not covered:** separate machines, a hung disk, `aimed.py layers`, `relays` and `splits`, the times of P29, sanitizers, and N11, N15 and N16 from outside.

## The result at release 0.1.0

Three more checkers, who wrote none of Tessel, repeated the check against [the list](../tests/promises/PROMISES.md), as it then was, on fresh seeds (from 10000000) and at a load of up to 470. `pc` is the reviewers' harness, and `tp` is ours.
*Own* is `pc` with a checker of the first one's own, and with lossy, narrow, resetting and firewalled links, a wrong MTU, limits on files, and rotten stores. In some of its runs a fault stays until the job has got past it.

| Runs (of those, struck) | `pc` | `tp` | `aimed.py` | Own | 1,000 processes | Reproducers that pass | New findings |
|---|---|---|---|---|---|---|---|
| `320a77c5` | 710 (708) | 146 (135) | 24 (24) | 409 (409) | 4 (4) | 238 of 238 | 10 |
| `7365034b` | 422 (421) | 97 (95) | 19 (19) | 126 (126) | 1 (1) | 236 of 238 | 1 |
| **`f95567bf`** | 279 (277) | 93 (90) | 21 (21) | 114 (114) | 1 (1) | **238 of 238** | none |

After the last fix (`2d3edbea`), 126 more faulted runs raised no true alarm; a fault that was aimed by reading found [one more bug](bugs/power_cut_before_any_node_called_keeps_loopback.md), which is open.

No job gave a wrong byte or line, or lost an announced save. Two runs of `7365034b` lost 82 and 136 iterations to [a save that nobody was told of](bugs/unheard_save_is_forgotten.md).
Of its two reproducers, `stopped_job_runs_on` met the race that is described below, and `fence_misses_a_machine_that_shares` failed to set itself up under load; both passed a second time. The harness crashed in two of the last runs, which are unjudged.

Every finding cost only time. Most were one machine's lasting trouble, charged to another or to nobody, or work that was slow but moved and was given up. The earlier checks missed them because their faults were total or brief.
[One stayed open for a round](bugs/machine_that_drops_incoming_packets_is_never_named.md); [the index](bugs/README.md) has the rest.

## The third result after the review

A further checker, who wrote none of Tessel, repeated the check against [the list](../tests/promises/PROMISES.md), as it then was, on fresh seeds (from 8000000) and at a load of 130 to 280. `pc` is the reviewers' harness, and `tp` is ours.
- *Newest paths* is `pc` on five new programs: loops that fetch entries, keyed reductions that share rounds, sparse storage that is chosen and that changes, and HDF5 and NetCDF outputs. They are held to NumPy, and to an undisturbed run's bytes.
- *Mixes* are random loops of such statements, in floats, held to the same. Each is killed or stopped five times, and resumes on other processes and threads, often from its archive alone.
- *Harsher* is `pc` with faults that it never draws: those of the check before, ssh hosts that reboot under `--accept-older`, stops that meet erased disks and splits, and a frozen keeper while disks are put back.

| Runs (of those, struck) | `pc` | `tp` | Newest paths | Mixes | Harsher | 1,000 processes | Reproducers that pass | Findings |
|---|---|---|---|---|---|---|---|---|
| **`f565d24`** | 248 (248) | 33 (28) | 155 (155) | 206 | 86 (86) | 2 (2) | **238 of 238** | none |
| `ca7fb4df` | 103 (102) | 24 (22) | 22 (22) | none | 130 (130) | none | not run | 41 |
| `432a62ab` | 96 (96) | 19 (15) | 27 (27) | 36 | 30 (30) | none | not run | none |
| `cd2d463f` | none | none | none | 164 | none | none | the 25 sparse ones | none |
| `1af0d731` | 94 (94) | 10 (9) | none | none | none | none | not run | none |
| **`34f61e9e`** | 414 (414) | 104 (95) | 97 (97) | 116 | none | none | **238 of 238** | none |

No job gave a wrong byte or line.

**After the last fix** (`34f61e9e`, seeds from 9000000; 83 of the `pc` runs were aimed at stops), 2,446 faults raised no alarm, and at most 50 iterations were lost. `tessel stop` now ends with 75 when no machine answers.
The list's broken rows are the README's known issues, which no random run met. The reproducer of [stopped_job_runs_on](bugs/stopped_job_runs_on.md) had once counted 6 iterations after a stop, under load.
It thaws a machine that was frozen through the stop, whose worker needs no message to go on, and so computes until its node hears of the end. Waking the worker first gave 4 to 37 iterations in four runs, and 34 on `f565d24`.
Only that worker ran, no output or announced save changed, and each job resumed from its save to the right answer. So that count depends on who wakes first, and is no broken promise.

| | Finding | Seeds | Now |
|---|---|---|---|
| 41 | **A finished job ran again from an old checkpoint**, 155 iterations back, because a machine that had missed the end still answered. `status` said that it was recovering, and a job that had replaced its input was told to start afresh. `f565d24` does the same | `pc` 8700039 | [Fixed](bugs/straggler_runs_a_finished_job_again.md) in `1af0d731` |

**The other alarms** came from the harsher runs, and are ends that the manual describes. Outputs that the submitter's own disk had lost were named and computed again, unless it lost them after the command had ended. Such a disk also gave an old `status`,
and brought back hidden files. In five runs `tessel stop` was cut off from the job, which ran on; it said that it might, but with status 0 (now 75). In one, a node was told to stop while the command was cut off, which then waited out its pause limit.

**The known false alarms were judged afresh.**

| Alarm | At fault | Why |
|---|---|---|
| A second command waits after the program's error (2500643) | `pc` | The command came after the end, so it resumed the job, and `pc` started no nodes for it |
| An ssh job reaches its pause limit (4000070, 4000158, 8000246) | `pc` | It gives no command to restart a host while a fault awaits its cure, or four are attached. Each job resumed once it had one. So did 16 aimed runs, with up to seven commands, and none lost a save |
| Over 50 iterations are lost in `amnesia` weather | **Tessel** | It is no false alarm, but [an open bug](bugs/unheard_save_is_forgotten.md) |
| A worker that was frozen in its first iteration has "lost iterations" | `tp`, and `tests/faults` | Both judged its start by how far the job was when it woke |

The last is mended in `tests/faults/traces.py`, which both now use. A worker is excused only if it was born before the job was 50 iterations ahead, and never got beyond a save. `test_traces.py` shows the old alarm with a real worker,
and that a loss of 51 is still seen. Two real losses of over 150 were caught too, one although the workers were killed at once. A second reader found it as strict.

**Not covered:** separate machines, a hung disk, `aimed.py`, the times of P29, the processors of P58, and speed.

## The second result after the review

Someone else who wrote none of Tessel repeated the check against [the list](../tests/promises/PROMISES.md), as it then was, on fresh seeds and at a load of 100 to 600. `pc` is the reviewers' harness (seeds from 2000000), and `tp` is ours (from 3000000).
*Harsher* is `pc` with faults that it never draws: the submitter's disk rolled back, emptied or failing, new addresses, swapped, cloned and rotten disks, garbled packets, one process frozen, a keeper killed during a stop, and finished jobs run again.

| Runs (of those, struck) | `pc` | `tp` | Harsher | 1,000 processes | Reproducers that pass | Findings |
|---|---|---|---|---|---|---|
| `cb75c4c` | 560 (559) | 202 (190) | 300 (300) | 2 (2) | 228 of 238 | 32 to 36 |
| `208229d3` with the fixes of 32 to 36 | 303 (303) | 84 (80) | 108 (108) | none | not run | 37 to 39 |
| `620b054` | none | none | 76 (76), all aimed at 37 | none | **238 of 238** | none |
| **`ded36d5c`** | **646 (646)** | **89 (83)** | none | **1 (1)** | not run | none new |
| `84ec1e94` | 58 (58) | none | 11 (11), all aimed at 36 and 39 | none | not run | none |
| `e1d14f00` | 319 (319) | 87 (82) | none | none | not run | 40 |

On `ded36d5c` there were 3,316 faults, and no run had a wrong byte or line, or lost an announced save. In two `amnesia` runs, one there and one on `cb75c4c`, the job went back 60 and 96 iterations,
past [a save that nobody was told of](bugs/unheard_save_is_forgotten.md). One run (2200139) rightly paused for consent, since two of its three voters' disks were emptied within 3 s.

| | Finding | Seeds | Now |
|---|---|---|---|
| 32 | A stop that lingered ended the next run, if the stopped one had no keeper | by reading | [Fixed](bugs/lingering_stop_ends_the_next_run.md) |
| 33 | **Status 0 with old or missing outputs**, if the job's directory was shared and the submitter's own disk, which had the outputs, came back old or empty | 2110200, 2110201 | [Fixed](bugs/old_submitter_disk_loses_an_output.md) |
| 34 | A log that had been made again was not synced; a power cut in a rerun left a sign | 2100013; 2100005, 2100108 | Fixed: [the log](bugs/mended_log_is_not_synced.md), [the sign](bugs/rerun_leaves_a_sign.md) |
| 35 | **A job paused for ever** if its directory was put back to before it was run from the start again | 2110100, 2110102 | [Fixed](bugs/old_directory_misses_a_restart.md) |
| 36 | A submitter that lost power and got another address could not find its job | 2121006 and 7 more | [Fixed](bugs/heard_addresses_are_not_synced.md) |
| 37 | **`tessel stop` said "stopped", and the job ran to its end**, because the keeper died. The fix of 32 had made that likelier | `pc` 2200099, 2200216 | [Fixed](bugs/dead_keeper_undoes_a_stop.md), with [a false message](bugs/early_stop_says_nothing_is_saved.md) that its test showed |
| 38 | A power cut as a job began left a sign | `pc` 2200173 | [Fixed](bugs/sign_outlasts_the_keys.md) |
| 39 | After 36, outputs were still sent to the old address | 2121004 to 2121006 | [Fixed](bugs/outputs_go_to_the_submitters_old_address.md) in `84ec1e94` |
| 40 | A finished job ended with 75, because the process that checked an output was killed | `pc` 4000267 | [Fixed](bugs/killed_check_fails_a_finished_job.md) |

On `e1d14f00` two more runs (4000070, 4000158) reached their pause limit, since `pc` gave no command in time to restart a lost ssh host.
The checker wrote the fixes of 37 and 38. The harsher runs' other alarms were documented ends: a lost output that is named and computed again, a directory that cannot be written, a disk that is another's clone.
An old submitter's disk can also bring back hidden files, which then stay.

**False alarms.** `pc` gave its known one twice (a command that is given as a failed job ends). `tp` counted 112 lost iterations in seed 3000060, where a worker was frozen before its first iteration, and traced it on waking. Neither was changed.
Five more `tp` seeds never began, because under that load the interpreter took over 300 s to confirm the undisturbed run; from seed 3000100 on it was not asked to.

**Changes to tests.** Every change to an existing test from `cb75c4c` to `2f981789` was read, and so was that to `probe.c`. None hides a fault. One bound on memory is no longer held under sanitizers, and one test of pieces has lost
its booleans, which are now written whole. `checks.py` has no excuse for X1 to X9 or X12, and the simulator's referee only that for X2.

**Not covered:** separate machines, a hung disk, `aimed.py`, and speed.

## The first result after the review

A review then found 238 bugs that this harness had missed, and froze [a list of 70 promises](../tests/promises/PROMISES.md), of which 54 were broken. While they were being fixed, someone who wrote none of Tessel
repeated the check against that list on each new build, on fresh seeds and under load. `pc` is the reviewers' harness (real disks, `node --join`, sshd and Slurm; seeds from 100000), and `tp` is ours (from 1000000).

| Runs (of those, struck) | `pc` | `tp` | `aimed.py` | 1,000 processes |
|---|---|---|---|---|
| While the large fixes landed, `222dac1` to `160ea78` | 936 (936) | 515 (504) | 24 (24) | none |
| After them, `e8b5255` to `2cdc9ed` | 958 (958) | 582 (562) | 20 (20) | 3 (3) |
| Of those, on **`e4864cf` and `2cdc9ed`** | 225 (225) | 193 (185) | none | 1 (1) |

`e4864cf` and `2cdc9ed` are the same program. Some `pc` runs were aimed at stops, disks or amnesia, and 88 had harsher faults of our own (finding 30). But for that finding, no run had a wrong byte or line, lost an announced save,
or lost more than 50 iterations unasked. Of the 238 reproducers 228 pass. The other ten are open bugs of scale, and one that passes accepts a note in the manual for a fix (P27).

| | Finding | Seeds | Now |
|---|---|---|---|
| 23 | A coordinator that was cut off with the submitter **confirmed a stop, and the majority computed on** | `pc` 100058 | [Fixed](bugs/minority_confirms_a_stop.md) |
| 24 | `status` still listed two spares that had been cut off for 2 s. Another rack was lost as they came back, one came more than a second late, and for one epoch a rack had both copies. The run said so | `tp` 1000034 | [Fixed](bugs/returning_machines_cost_a_retry.md) later |
| 25 | Two messages had new words, which `pc` did not know for fair ends | `pc` 100010, 100181 | Reworded |
| 26 | `tessel stop` reached a new coordinator before the keeper did. The nodes left, and **both commands waited out `--pause-limit`** | `pc` 100267, 100612, 100649 | [Fixed](bugs/keeper_misses_a_confirmed_stop.md) |
| 27 | A frozen worker that woke after the end left an empty hidden file among the pieces | `tp` 1000338 | [Fixed](bugs/woken_machine_leaves_a_draft_of_a_piece.md) later |
| 28 | What a client learnt from the nodes' note of a stop was taken for synced, and never written. **A job that was then moved to its archive paused**, and asked for `--accept-older` | `pc` 200001 | [Fixed](bugs/proof_of_a_stop_is_forgotten.md) |
| 29 | A link to a machine that had come back broke 11 s after its cut began, which cost one retry. Perhaps a dial from that time expired, and `Mesh::lose` dropped the good link with it | `tp` 1000503 | [Fixed](bugs/returning_machines_cost_a_retry.md) later |
| 30 | **The submitter came back with an old disk, and the job ended with status 0 and an old or missing output** | `pc`, changed to roll back that disk too: 310002, 310009 | [Fixed](bugs/old_submitter_disk_loses_an_output.md), unless the job ends with the program's error. That, and [such a submitter's `status`](bugs/status_of_an_old_directory.md), were fixed later |
| 31 | A rack with a majority was cut off and went on alone, with both copies on its three machines. The command got the end when the link came back, but never the warning | `tp` 1000893 | The manual allows it (X18), but `two_copies` does not |

**The harnesses were wrong too.** `probe.c` did not see `renameat` and `unlinkat`, which the fixes had begun to use, so its power cuts removed a synced `job.json`; it sees them now.
`pc` raises a false alarm if four commands are attached under ssh, since it then gives no fifth to restart a host, and if a command is given as a failed job ends, since it does not see that rerun through.

**Changes to fault tests, checkers and the simulator's referee** since `7604032` were all read, and none is less strict. In the manual, one exception that stood for a fix [became a known bug](bugs/recurrence_in_one_pass_is_never_saved.md) again.

**Not covered:** separate machines, times to notice a failure, and speed. Findings 24, 27 and 29 were each seen once.

## The result before the review

Two more checkers, who wrote none of Tessel, repeated the check: first on `d93bed6`, and after the fix of finding 18 all over again on **`edaa153`**, with fresh seeds.
A run counts as struck if a fault was put in place before `finished`.

| On `edaa153` | One host | 1,000 processes | Aimed (`aimed.py`) | Separate machines |
|---|---|---|---|---|
| Seeds | From 510000 and from 520000; 43 runs that were under way when it was stopped are not counted | 512000 to 512003 | 40 `layers` from 513000, 10 `relays` from 514000, 60 `splits` from 515000 | 144 from 610000, on 6 virtual machines and a submitter |
| Runs | 1,448 | 4 | 110 | 144 |
| **Of those, struck** | **1,298**; 1,167 had to recover, and 174 were random programs | **4** | **110** | **114**; 97 had to recover |
| Faults | 3,876 | 8 | 779 | 47, which hit a job's machines 315 times |
| Events at which two copies were verified | 27,017 | 38 | 2,580 | 2,796 |
| Most iterations lost | 50 | 1 | 48 | at most 50, but **377** in finding 19 |
| Wrong bytes or lines | none | none | none | none |
| **Findings** | **20** | none | **19**, in 3 runs | **19** and **21** |

The host's load was 180 to 660. The separate machines each ran a busy loop too. They lost power (one, a rack, all six, the submitter, all seven), froze, were cut off, lost packets, and had disks slowed, erased, rolled back
and damaged. Some jobs had second disks, and 42 lost a labelled rack whole: its power, its links, or all its disks.

The pass on `d93bed6` had 916 runs on one host (834 struck), 4 at 1,000 processes, 48 aimed at layers and relays, and 100 on separate machines (69 struck). It gave finding 18.

| | Finding | Seeds | Now |
|---|---|---|---|
| 18 | A job that was squeezed onto 3 of its 4 machines **kept both copies in one rack** after a machine had come back | 500312 | [Fixed](newcomers.md) in `585dd55`, with a test. Nine replays are clean, but a seed does not fix the timing |
| 19 | **The client never syncs its memory of saves** (`witness`), so a power cut can take all of it, where the manual spoke of the last few. A job had lost both copies of a tile, which promise 3 assumes away, and rightly paused at 373 for `--accept-older`. Then everything lost power, the only disk that still knew of the job was cut off, and **it started from 0 without consent**. These machines write back after 600 s, and stock Linux after 30 | 610070; in 610094 the file came back empty | Fixed after this check, with a test. It syncs the first save of a run of them, and the last when a failure or pause ends it. Syncing every one would let a slow disk hold the client back |
| | From the same cause: in an even split, a submitter that has lost power and then meets the other half emits a stale `saved` (79 after 108). No job went back. The manual allows the forgetting; the check is unchanged, and flags it | 490000, 490004, 490016 and 490021, of 24 before the first pass; 515014, 515032 and 515050, of 60 | The same |
| 20 | A rack with a majority (two other machines did not count yet) was cut off, went on alone with both copies, and met the program's error. The command could tell of neither, and ended with status 75: "the job ended while this command was out of touch with it". That is deliberate, but the manual did not list it | 520183 | **Open**; the manual now says so |
| 21 | A paused job lost its coordinator, and paused again for the same reason, which the client drops as a repeat. So for five minutes its last word was "recovering, so there is nothing to do yet", while it needed `--accept-older`. `status` was right | 610094, which had lost both copies too, and was left paused | Fixed after this check, with a test |
| 22 | The submitter lost power, and the command was given again about a second before the job finished. It ended with status 75, "out of touch", though no link was cut by then. The outputs were right. The coordinator did not linger, probably because it takes the dead client's broken connection for one that has heard the end (`Coordinator::lost`, which is older than the fix) | 530126, on `ceebf05` | **Open**; the manual says so |

**After the fix of 19 and 21**, another checker who wrote none of Tessel repeated part of the check on **`ceebf05`**. No run had a wrong byte or line, or lost more than 50 iterations.
- *One host:* 541 runs from seed 530000 (513 struck, 477 recovered, 73 random programs; 12 more were under way when it was stopped). They gave finding 22.
- *Even splits:* seeds 515000 to 515059, and the four earlier ones that had a stale `saved`. All 64 were struck, and clean. Routine saves are still not synced (one power cut took a `witness` from 50 to 25), so by the code a stale `saved` is rarer but still possible.
- *Separate machines:* 55 runs from 620000 (44 struck, 31 recovered) under 29 faults, of which 8 cut the submitter's power. 49 ended rightly, and one was under way at the end. The other five went through finding 19's sequence:
  several disks erased at once, a pause, a power cut on all seven machines, and the disks that were left cut off. **All five stayed paused, named their last save and asked for `--accept-older`.** The judge flags these six as unfinished, and nothing else.
- *Not repeated:* 1,000 processes, `layers` and `relays`. Machines lost power during those five pauses, but no `failed` came of it, so the fix of 21 was only read, and rests on its own test.

**The harness was wrong once, and was changed after the alarm.** In seeds 480014 and 480062, on separate machines, a copy seemed to be synced 2 to 3 ms after `saved`. All of a job's times had been moved by one reading of the clocks,
taken at its end. But the readings show a drift of up to 25 parts in a million, which made those times 5 to 11 ms late, and others 2 to 3 ms early, where it could have hidden a bug. Times now follow the readings; the check itself has no new slack, and a second reader agreed.
The same 100 records then gave no finding. Those of `edaa153` were judged only in the new way, and earlier checkers' only in the old.

`nft` sometimes prints a syntax error in `muted` weather. The job has then just ended, so no port is open; the fault is not noted, and the run does not count as struck.

**Changes to fault tests since `715334b`** were all read, and are stricter, with two exceptions. `whole_files` skips the `state*` files of random programs, of which only the last version is known.
And the oracle's `Array.add` skips sums whose rounding depends on whether an array is stored sparsely, which the manual did not then mention; it does now.

**Not covered:** a destroyed machine, random programs and `--accept-older` on separate machines; the archive, Slurm and ssh; RDMA and shared file systems; the claims about speed.
`layering.tsl` and `relaying.tsl` are held against one undisturbed process, not the interpreter, and no planted bug has shown that they reach the paths that they aim at.

## Earlier results

Each checker wrote none of Tessel, and repeated the check after the last fixes of the time. No run had a wrong byte or line.

| Checker | Commit | One host: seeds | Runs (struck) | 1,000 processes | Separate machines: runs (struck) | Findings on the way, or there |
|---|---|---|---|---|---|---|
| Second | `2fd360e` | 40000 to 40359 | 360 (334) | 3 | 36 (31) | 9 to 12 |
| Third | `a63504d` | 80000 to 80899 | 900 (856) | none | 63 (44) | 13, 14 |
| Fourth | `784ac3c` | 210000 to 211199 | 1,200 (1,145) | 4 | 100 (78) | 15 to 17 |
| Fifth | `b177177` | 420000 to 420149 | 150 (139) | none | none | By hand: new directories' names were not synced, `stop --json` printed no JSON, and too long an answer was accepted. Fixed in `1049d08` and `09477c3` |

| | Finding | Seeds | Now |
|---|---|---|---|
| 9 | After a power cut on every machine and the submitter, a failure during the restart was placed at iteration 0, before the last save | 6529 | Fixed in `32d1541`: it is told when the job has started again, or pauses. In a pause it can still be placed too early. The first fix, `b6df39f`, took the iteration from a disk, and the simulator rejected it |
| 10 | **A job paused for ever at its start** if its first machine could reach the submitter but not the others, although those were enough | 6711, 7040, 7045, 7063 | Fixed in `fb68539`: the client appoints another coordinator |
| 11 | A machine that came 10 s late to a restart was called a pause | 7410 | Fixed in `01de723`: the wait is 13 s. We blamed a connection's timeout, but a stall of the host is as likely |
| 12 | A finished job that was run again went back to iteration 0, although its last checkpoint was intact. Three of six machines came late, a restart waits only 3 s for more, and running a finished job implies `--accept-older`. The answer was right | 40043 | Fixed in `568d629`, with a test in `tests/faults/test_domains.py` |
| 13 | **A machine that has come back is shown as a spare, but does not count until the next epoch.** So a second loss of a rack or a third paused the job for good, with enough healthy machines: it lacked a majority, or both copies of a tile. Or the job resumed without waiting for such a machine, with two copies in one rack, and said so | 60030, 60112, 60132 | Fixed after this check: see [newcomers.md](newcomers.md) |
| 14 | With no spare, a machine with a slow disk was taken for missing after a worker died: a pause of 6 s, with wrong advice | 60105, 60144 | Fixed in `11a250c` |
| 15 | A rack that was cut off had a majority and went on alone, with both copies of every tile, **and the run did not say so**. It also ran 6 processes on 3 of 4 machines without `--slots`, which the manual did not mention | 202174 | Fixed by the checker in `784ac3c`, with a test. The manual now says where lost ranks may go |
| 16 | The submitter lost power 0.4 s after `finished`, and the empty file `.tessel-JOB` came back among the outputs. Its removal is not synced | 310058 | Synced since, with a test |
| 17 | The fuzzers did not build: they named a file and a function that were gone, and Clang 14 cannot compile the sources | | They use Clang 16. Those of the workers, the frames and the protocol ran for 45 s each, and found nothing |

The tests of 9 to 11 are in `tests/unit/simulator/{restart,arrivals}_test.cpp`. **The host can stall:** in seeds 30148 and 30187 unrelated nodes started up to a minute late, and later a bystander
waited 46 s for the kernel. We take that for the cause of their alarms, and left the checks as they were.

**Second readers have found the harness loosened three times.** After finding 13, `racks` weather began an epoch between two losses (`45de6ac`), which stepped around the defect; that is undone,
and the weather fails 3 of 12 runs on `9862c99` and none of 81 after the fix. The other two are below, with a hole that was closed at the same time.

| | It was | It is | Shown to fail by |
|---|---|---|---|
| Racks in `hasty` | One warning waived the rule for the whole run | Only for the rack that was named, and while the machines that `status` has listed since their last fault are too few to do without it | A planted bug: newcomers never restart the workers. The old check passed it. Also a doctored record |
| `stays_finished` | Any earlier command excused a later start | Only one that was alive at the end and did not report it (as in seed 210039). `started` and `resumed` count as well as workers | A doctored record |
| Names | A synced file counted, whatever became of its name | Its directories must have been synced too, up to scratch's parent. Most power cuts undo the creations, renames and removals that were not | A planted bug: a copy's directory is not synced. The old check passed it. Also a doctored record |

**Changes to fault tests** were read each time. `tests/sparse/test_resuming.py` had gone from 4,000 trips to 2,000, and is restored. The simulator's referee excused too many starts from the archive, and
[is tightened](the-end-of-a-job.md#the-referees-excuses). Three changes stand that are gentler, each within the manual: the simulator waits longer before it spoils a second disk (made for seed 401354; `reckless` schedules do not wait);
a start from nothing is excused if no restarted machine has a record of a save; and `is_other_half` exempts the other half of an even split from the rule for a job's end.

## The first checker's result

On commit `4496a9d`, which has the last fix: seeds 0 to 419, 32 at a time, on one 32-core host that other work kept at a load of 130 to 290.

| | |
|---|---|
| Runs | 420, of which **402 were struck** before they finished |
| Weather | 123 storm, 113 calm, 82 dusk, 31 bare, 27 ruin, 23 hail, 21 dawn |
| Programs | 9, with 42 to 51 runs each; 2 to 6 processes on 2 to 6 machines |
| Faults | 1,498 of 28 kinds: among them 284 killed workers, 225 spoiled disks, 183 cut or lossy links, 109 power cuts |
| Events | 5,699 `saved`, 964 `resumed`, 89 `paused` |
| Disks verified | at 7,701 events, every `saved` among them |
| Most iterations lost | 50, leaving out runs without checkpoints and those told `--accept-older` |
| **Findings** | **None** |

Six runs had 1,000 processes on 22 machines, with two faults each, and no finding. Three were on `682609b`, just before the last
fix, and three on earlier commits; **none was on `4496a9d`**. They are short (210 iterations), and lost 6 iterations at most.

Earlier campaigns made 1,676 small runs. In none did an output file have a wrong byte, or a printed line go missing or come twice.

## What was found

Each has a test in `tests/promises/test_promises.py` that failed before the fix, except 7, whose test is in `tests/launch/test_jobs.py`.

| | Finding | Seeds | Now |
|---|---|---|---|
| 1 | The job paused for 2 s, blaming a disk that had been mended | 8, 43 | Fixed in `8ffc916` |
| 2 | A finished job that had read its own files failed with status 1 whenever its command was run again, which is what a detached user does | 1000, 360 | Fixed in `62cdbc9`. The first fix, `f659314`, silently ran the job from the start and changed its keys; the harness rejected it |
| 3 | Without checkpoints, a lost machine left a partial output file | 1015 | Fixed in `f659314` |
| 4 | `failed` gave an iteration before the last save | 312, 376 | Fixed in `f659314` |
| 5 | A submitter killed while it received an output left a hidden file for ever | 1112, 518 | Fixed in `62cdbc9` |
| 6 | `--accept-older` chose a checkpoint whose files' old versions were gone, and then always failed | 588 | Fixed in `2f9abcf` |
| 7 | A node that started just as the job's keys were replaced served the new job from the old job's store | 713, 782 | Fixed in `a4a3038`: a node checks that the keys it has loaded are those of the store it has opened, or starts over |
| 8 | **A false `saved`**: with `--accept-older`, a checkpoint that was only being tried, and was on one machine, was announced | 265 | Fixed in `4496a9d` |

Also, at a load of 1,100 a slow start was called a pause (seed 890); a new job now waits a minute. The harness grew meanwhile, so
these seeds may no longer give the same faults.

Seven of the eight lie at the edges: the end of a job, a second command, `--accept-older`, no checkpoints. Finding 8 broke promise 3,
and took about 1,500 runs to appear, in what was meant to be the last campaign. So 420 clean runs do not show that none is left.

## How to verify a save

Running `tessel verify` on the live disks at each `saved` comes too late, since the second copy may arrive meanwhile; it sees the page
cache; and it must freeze the job. Instead a preloaded library keeps each file as it was at each sync, and `verify` is run afterwards
on the disk that a power cut at the event's time would have left. The same record gives torn power cuts and old disks.

To see that the checks can fail, four bugs were planted, with 20 runs each:

| Planted | Runs in which the right check failed |
|---|---|
| Copies are never synced | 20 |
| Announcing after one copy | 9 |
| Workers may go 51 iterations past a save | 3 |
| The log is not cut back to its synced length | 1 |

## Where the harness was wrong

These raised false alarms, and were changed. The last two accept what was refused before.
- It told new copies from old by the epoch's number. But a `saved` can be heard late, and two epochs can share a number. It now asks for new files.
- It started nodes with the keys of a job that had ended without checkpoints, waited for saves from a job that had finished while
  detached, and counted "Input/output error" as a program's error.
- It took a spare to be at hand 0.2 s after its link was mended (seed 1034: a pause of 1.6 s). It now waits until `status` lists
  the machine, and fails if it never does.
- When every machine is dead, a second command takes the job over, and the first ends with status 75 and says so. That is now accepted,
  with that message only. The documents do not mention it.

## Fault tests that their authors changed

| Commit | Change | As strict? |
|---|---|---|
| `51d3d31`, `3c1151e` | Namespaces mount `/sys`, and use another subnet | Yes: no check changed |
| `25f40b6` | A trap aims at the next epoch, not at epoch 2; nodes are waited for before they are counted | Yes |
| `25f40b6` | A job is resized to 2 processes, not 1 | Yes: `-n 1` on two machines is refused by design, and the job still shrinks |
| `98a83a7` | A planted bug follows the code that it is planted in | Yes: the same bug and complaint |
| `f659314` | The planted bug "no majority" may draw either of two complaints, not just one | Less specific, but both say that a save was undone, and the bug must still be caught |
| `62cdbc9` | Running a finished job again has more assertions | Stricter |
| `82b67c5` | The simulator's referee excuses fewer fresh starts | Stricter |

## A further campaign, on 8dca4b7
Seeds 5000 to 5299: 300 runs, 285 of them faulted, with 1,046 faults and the disks verified at 5,591 events. No output byte or line was
wrong, and at most 50 iterations were lost. Two runs had findings. Both are mended in `a4a3038`:
- Seed 5035: a machine was frozen and woken while an output was being written. The job finished with the right files, but a hidden
  `.latest.npy.partial-*` stayed beside them, although that output was written again later. The seed did not show it again. The only way that we found is a
  woken worker that begins a draft after the last good write, and is then killed. Its node now removes such drafts when the job is over, and so does the client (`tests/faults/test_moments.py`).
- Seed 5053: a second command died of SIGINT without a word, where Ctrl-C should end it with a message and a status. It was still asking
  whether the job ran, across a cut, and had no handler yet. It now has one from its first line (`tests/launch/test_jobs.py`).

## A test of a cleaned record that raced
`test_all_that_a_cleaner_took_is_back_before_the_next_save` failed now and then for two reasons. One was a real fault, finding 47. The other was its own: it took the disks to be at rest when two looks agreed,
although a machine might not yet have the last save's record. In all five failures that were examined, every machine's record was back; in the three with a first look on record, that look had one machine a save behind.
It now waits, before and after, until every machine has the record of the last announced save, with the same epoch and voters. That passed 108 times of 108 under load, where the old form failed 3 of 42.
A second reader found that a save under way could then do the mending in the node's place. So the first look must now last a second, and no save beyond the trap is accepted. A save that takes longer than that can still hide a missing repair.

## The reproducers at 4f747071
Of 264, 253 said `right`, and one more did when it was set up again. Two need a guest kernel that was not there, and six can no longer be set up, and have the replacements above. Two say that they show their bug.
One is X29. In the other, `unnamed_job_is_deleted_over_a_missing_file`, the job ends with 0 where the script expects it to fail and be resumed. We take it that the input was kept with the checkpoint; nobody has checked that independently.
