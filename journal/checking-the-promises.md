# Checking the promises from outside

**The problem.** The fault tests and the simulator were written with the protocol, and share its blind spots. So someone who
wrote none of Tessel listed what the documents claim, and built [a harness](../tests/promises/README.md) that knows only the public
commands. Its checks came from the documents. The code was read later, only to aim faults and to explain findings.

## The latest result

A fourth checker, who wrote none of Tessel, repeated the check after the protocol, the client, the supervisor of workers, control TLS, packing, layouts and the scatter engine had changed.
The harness gained `hasty` and `coda` weather, `routing.tsl`, and a check that a finished job stays finished. On commit `784ac3c`, with fresh seeds:

| | One host | 1,000 processes | Separate machines | Random call graphs |
|---|---|---|---|---|
| Seeds | 210000 to 211199, 22 at a time, at a load of 75 to 450 | 230000 to 230003 | 310000 to 310099, on 6 virtual machines and a submitter | 220000 to 220023 |
| Runs | 1,200, of 18 programs | 4 | 100, of 12 programs | 240 |
| **Of those, struck** | **1,145** | **4** | **78**; 60 had to recover | **240** |
| Faults | 4,331, of 33 kinds | 8 | 19, which hit a job's machines 175 times | 480 |
| Events at which two copies were verified | 25,540 | 38 | 1,723 | |
| Most iterations lost | 50 | 21 | 50 | at most 50 |
| Wrong bytes or lines | none | none | none | none |
| **Findings** | none; 4 false alarms, below | none | **16** | none |

The separate machines each ran a busy loop too. They lost power (one, two, all six, the submitter, all seven), froze, were cut off, lost packets, and had a disk slowed, erased, rolled back and damaged.
The simulator passed 50,000 fresh schedules. After one later fix in the compiler, `8bdb873`, seeds 240000 to 240399 gave 400 more runs on one host, 381 of them struck, with no finding.
Before `784ac3c`, 164 runs on one host and 43 on separate machines gave finding 15.

| | Finding | Seeds | Now |
|---|---|---|---|
| 15 | A rack that was cut off had a majority and went on alone, with both copies of every tile, **and the run did not say so**. It also ran 6 processes on 3 of 4 machines without `--slots`, which the manual did not mention | 202174 | Fixed by the checker in `784ac3c`, with a test. The manual now says where lost ranks may go |
| 16 | The submitter lost power 0.4 s after `finished`, and the empty file `.tessel-JOB` came back among the outputs. Its removal is not synced | 310058 | Synced since, with a test |
| 17 | The fuzzers did not build: they named a file and a function that were gone, and Clang 14 cannot compile the sources | | They use Clang 16. Those of the workers, the frames and the protocol ran for 45 s each, and found nothing |

**Finding 13 is fixed, not hidden.** `joining` changes what the harness waits for, but the wait ends in a new epoch in which the machines vote and keep copies; before, they never did.
The same `racks` weather fails 3 of 12 runs on `9862c99`, and none of 81 now, 78 of which lost two racks or more. `hasty` does not wait. Of its 103 runs 13 paused, never when `status` had listed every machine.
Twelve went on when the rack returned, and one, whose disks had been spoiled, needed `--accept-older`. The manual promised too much for a returning machine that is slow, and too little harm from the other half of an even split; both are corrected.

**The harness was changed twice after a finding,** and a second reader found both changes looser than the manual. A fifth checker tightened them, and closed some holes:

| | It was | It is | Shown to fail by |
|---|---|---|---|
| Racks in `hasty` | One warning waived the rule for the whole run | Only for the rack that was named, and while the machines that `status` has listed since their last fault are too few to do without it | A planted bug: newcomers never restart the workers. The old check passed it. Also a doctored record |
| `stays_finished` | Any earlier command excused a later start | Only one that was alive at the end and did not report it (as in seed 210039). `started` and `resumed` count as well as workers | A doctored record |
| Names | A synced file counted, whatever became of its name | Its directories must have been synced too, up to scratch's parent. Most power cuts undo the creations, renames and removals that were not | A planted bug: a copy's directory is not synced. The old check passed it. Also a doctored record |
| Random programs | Only kills and stops | 15% of the seeds from 400,000 on, in any weather with checkpoints | |
| Separate machines | No racks, one disk | Both. So far only rehearsed in namespaces on one host: 16 jobs, 14 struck, no finding | |

On `b825d57`, 173 runs had no finding in Tessel; 160 were struck, 51 were of random programs, and at least 40 were `hasty` with labelled racks. Three early ones raised a false alarm, because a random
program does not trace every iteration; its trace is now held against that of an undisturbed run. Trying by hand what the documents claim and no test held found three small bugs:
the names of new directories (outputs, and the upper levels of scratch and the job) were not synced; `tessel stop --json` printed no JSON; and an answer to a look-up or a scan that was too long was accepted.
They are fixed in `1049d08` and `09477c3`. Seeds 420000 to 420149 on `b177177` gave 150 more runs, 139 of them struck, with no finding.

**Changes to fault tests since `9862c99`** were all read.

| Change | As strict? |
|---|---|
| The referee's excuses belong to one epoch; it checks the end of a job, and who is called slow | Stricter. One corner is wider: a start from nothing is now excused also if the restarted machines are all original ones, if none has a record of a save. The manual allows that |
| `is_other_half` | It needs a broken tie, which used to excuse all forgetting. But it also exempts the new rule for the end, and so stands for a real gap, which the manual states |
| The simulator waits longer before it spoils a second disk | **Gentler**, and made for seed 401354, which fails without it. There two of three voters are erased within 1.6 s, so the pause is the documented one. `reckless` schedules still do that |
| `consent_test.cpp` asks for the partner, where it assumed a seat | Yes: the same assertions |
| `Garbled.ShippedEntriesMustBeThoseAnnounced` and two cases went with their formats | Lists of entries and pieces are cut at every length, and fuzzed. Bare records, the bin of a parcel of entries, a scan's carries and a look-up's answer use the same checked reader, but no test gives them garbage |
| Models, seeds, `test_resuming.py`, the guard against processes left behind | Only additions |

A control connection that is destroyed drops the frames that it still has queued. It is destroyed only when its peer is lost or its process ends, and a node first waits up to 0.3 s for them.
On separate machines, where no shared directory tells of the end, 349 of 374 nodes left within 1.5 s of `finished`. The other 25 were down or cut off then, or had been until just before.

**Not covered:** labelled racks, second disks and a destroyed machine on separate machines; random programs under faults other than kills and stops; the archive, Slurm and ssh; a client that sides with
each half of a split, outside the simulator; that `stays_finished` catches a planted bug; the new claims about speed.

## The third checker's result

A third checker, who wrote none of Tessel, repeated the check after etcd was removed and saves, seating and most of the compiler were rewritten. The harness gained
racks, stragglers, late holders, second disks, saves by the clock, and programs for partial saves, guesses, plain loops, replaced inputs, outputs in pieces and the main job's
one-sweep loop. On commit `a63504d`, with fresh seeds:

| | One host | Separate machines | Random call graphs |
|---|---|---|---|
| Seeds | 80000 to 80899, 30 at a time, at a load near 200 | 71000 to 71062, on 6 virtual machines and a submitter | 91000 to 91019 |
| Runs | 900, of 17 programs | 63, of 11 programs | 240 |
| **Of those, struck** | **856** | **44**; 34 had to recover | **240** |
| Faults | 3,005, of 32 kinds | 14, which hit a job's machines 74 times | 480 |
| Events at which two copies were verified | 17,154 | 1,004 | |
| Most iterations lost | 50 | 50 | at most 50 |
| **Findings** | none, but see 13 | none | none |

The separate machines each ran a busy loop too. They lost power (one, two, all six, the submitter, all seven), froze, were cut off, lost packets, and had a disk erased, rolled back and damaged.

Campaigns on the way there, none with a wrong byte or line:

| Commit | One host: runs (struck) | Others: runs (struck) | Findings |
|---|---|---|---|
| `af43dfa` | 72 (69) with the old harness, and 400 (386) with the new | Separate machines: 63 (41). Two were still making progress when their records were taken | 13 or the harness in 17 runs, 14 in 2 |
| `11a250c` | 110 (110), chosen for racks, stragglers and replaced inputs | | |
| `45de6ac` | | 1,000 processes: 1 (1). Call graphs: 216 (216) | A straggler was named, though only the host's load had slowed anything |

| | Finding | Seeds | Now |
|---|---|---|---|
| 13 | **A machine that has come back is shown as a spare, but does not count until the next epoch.** So a second loss of a rack or a third paused the job for good, with enough healthy machines: it lacked a majority, or both copies of a tile. Or the job resumed without waiting for such a machine, with two copies in one rack, and said so | 60030, 60112, 60132 | Fixed after this check: see [newcomers.md](newcomers.md) |
| 14 | With no spare, a machine with a slow disk was taken for missing after a worker died: a pause of 6 s, with wrong advice | 60105, 60144 | Fixed in `11a250c` |

Finding 12, below, is fixed: in 48 runs of `late` weather no job went back. The harness was wrong once: its racks `aabbc` left too few to keep two copies apart.
To see that the new programs can fail, a scatter that marks too few tiles as changed and a guess that is restored one unit wrong were planted together. They were caught in 7 of 8 runs.

**Changes to fault tests since `c15c021`** were all read. One was looser than the documents, and is tightened: the simulator's referee excused any start from the archive,
even beside machines that had seen a later save. 130,000 seeds pass without that excuse. The referee also now asks for a save's record on every holder and a majority, not on
every spare, which follows the changed guarantee. The tests of etcd went with it, and a unit test of changed inputs gave way to `tests/files/test_changed_files.py`. The rest add cases, follow
renamed code or `div`, or hold a job back where they used to skip. No limit or seed was changed, though the simulator and the random programs draw other cases from the same seeds.

**A second reading found that the check had itself been loosened.** After finding 13, `racks` weather was made to begin an epoch between two losses (45de6ac), which steps
around the defect. So the clean runs from then on say nothing about a second loss. That change is undone. The same reading noted two more excuses in the referee: once a start from the archive is
excused, the excuse lasts for the run; and only machines that record a save count as having seen it. Both have [since been tightened](the-end-of-a-job.md#the-referees-excuses).

**Not covered:** 1,000 processes on the last commit; racks, second disks and a destroyed machine on separate machines; the archive, Slurm and ssh; pieces without a shared
directory; `--accept-older` beside a job that is still paused; that a save by the clock comes on time; a slow processor as a planned fault.

## The second checker's result

A second checker, who also wrote none of Tessel, repeated everything after the save path, the roster, the waits and the sparse exchanges had been
rewritten. On commit `2fd360e`, with fresh seeds:

| | One host | One host, 1,000 processes | Separate machines |
|---|---|---|---|
| Seeds | 40000 to 40359 | 41000 to 41002 | 42000 to 42035 |
| Machines | 2 to 6 simulated | 20 simulated and 2 spares | 2 to 6 of 6 virtual ones, and a submitter |
| Runs | 360 | 3 | 36, 8 at a time |
| **Of those, struck** | **334** | **3** | **31**; 25 had to recover |
| Programs | 11 | the main job | 8 |
| Faults | 979, of 29 kinds | 6 | 14, which hit a job's machines 78 times |
| `saved`, `resumed` | 4,993, 641 | 16, 4 | 511, 45 |
| Events at which two copies were verified | 6,326 | 25 | 592 |
| Most iterations lost | 50, but for finding 12 | 6 | 48 |
| Wrong bytes or lines | none | none | none |
| **Findings** | **Number 12, which is open**, and one error of the harness | none | none |

The host's load was 500 to 1,100. The separate machines each ran a busy loop too. Their faults were power loss (on one machine, on one with a slow disk,
on the submitter, on all six, and on all seven), a killed worker and zygote, a freeze, a one-way cut, a partition, lost, repeated and reordered packets, an erased disk,
a disk rolled back, and a machine destroyed and replaced.

Campaigns on the way there, none with a wrong byte or line:

| Commit | One host: runs (struck) | 1,000 processes | Separate machines: runs (struck) | Findings |
|---|---|---|---|---|
| `046ce0b` to `3b20498` | 520 (505) | 1 | 78 (60) | Number 9 |
| `266c2f2`, with the fix of 9 | 530 (513) | | | Numbers 10 and 11 |
| `01de723` | 415 (392) | 3 | 61 (48) | The harness failed in 4 runs |
| `330b408` | 324 (291), stopped for a newer commit | 2 | 41 (34) | Two stalls of the host, below |

| | Finding | Seeds | Now |
|---|---|---|---|
| 9 | After a power cut on every machine and the submitter, a failure during the restart was placed at iteration 0, before the last save | 6529 | Fixed in `32d1541`: it is told when the job has started again, or pauses. In a pause it can still be placed too early. The first fix, `b6df39f`, took the iteration from a disk, and the simulator rejected it |
| 10 | **A job paused for ever at its start** if its first machine could reach the submitter but not the others, although those were enough | 6711, 7040, 7045, 7063 | Fixed in `fb68539`: the client appoints another coordinator |
| 11 | A machine that came 10 s late to a restart was called a pause | 7410 | Fixed in `01de723`: the wait is 13 s. We blamed a connection's timeout, but a stall of the host is as likely |
| 12 | A finished job that was run again went back to iteration 0, although its last checkpoint was intact. Three of six machines came late, a restart waits only 3 s for more, and running a finished job implies `--accept-older`. The answer was right | 40043 | Fixed in `568d629`, with a test in `tests/faults/test_domains.py` |

The tests of 9 to 11 are in `tests/unit/simulator/{restart,arrivals}_test.cpp`.

**The host stalls.** In seeds 30148 and 30187, unrelated nodes started up to a minute late and woke in the same second, which gave a pause, and a failed run
without checkpoints. In the last campaign a bystander that only listed the network interfaces waited up to 46 s for the kernel. We take that for the cause,
but nothing measured it during those two runs. The checks were left as they are.

**The harness was wrong twice.** It failed when it cut the workers of a job that had just ended. And in seed 40144 it missed a rightful pause, which came before it
had begun to listen; that was mended after the last campaign.

**Changes to fault tests since `82c136a`** were all read. One had been loosened, and is restored: `tests/sparse/test_resuming.py` had gone from 4,000 trips
to 2,000. The rest add cases, follow renamed code, move a test, or wait for a port that the test itself needs. The simulator's limits and seeds stand, though
a changed protocol draws other schedules from them.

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
