# Checking the promises once saves go without a record

**Problem.** A quick job's saves no longer get a record, and a spare can take over a slow disk's copy between two saves. Long trips that write files are saved, also on one machine.
The keeper now stops a job whose replay differs from its log, workers check what they derive, and large jobs start through ushers.
A model that wrote none of that code listed the promises, recorded jobs under faults, and held each record against the list. It also read the new code for ways to break a promise, and read the changed fault tests.

**Result.** At 9316a5e6, after the last fixes, 50 fresh seeds gave no flag. The 226 on earlier builds gave no wrong output, no wrong line and no loss of over 50 iterations; their two flagged runs are explained below.
Reading found no broken promise either. It found two false answers of `tessel verify`, a gap in the manual's assumptions, and two fault tests that had become looser. All are mended. A frozen usher still delays a start by about 25 s.

## The promises

They are those of [the last check](checking-the-survivors.md#the-promises) and [the one before](checking-the-promises-after-0.3.0.md#the-promises-and-how-each-is-judged), and are judged in the same way. These are newly at risk:

| Promise | The record must show |
|---|---|
| A save without a record is on two machines when it is announced | After a power cut that tears the next save, and an erased disk, no worker starts from before it and none repeats over 50 iterations |
| So is one that a stand-in holds | The same, when the ward, the stand-in, both or all are lost within three saves of the handover |
| A published file rests on a save | No worker starts from before its write, and a file that the job reads back has NumPy's values |
| A change or a mended input takes a long trip from its start, with its writes | The log and each version of each file belong to one history |
| Each printed line is in the log once, and a healthy job is never stopped for its lines or its memory | The right log, and neither "cannot be trusted" nor "damaged" in any stream |
| A job never runs on a smaller layout, whatever becomes of an usher | The number of processes in every event |

Not judged: how soon a failure is noticed, failure domains, RDMA, a real file server, a bad archive, and the language. Only disks were made slow.
Faults under load met at most 8 machines. Ushers met 44 to 56 simulated ones, and nothing ran at 1,000 processes.

## Method

The harness is that of the last check, and is not in the repository. Each machine has its own network, host name and ext4 disk. Jobs start by `node --join`, sshd or Slurm.
Up to 18 ran at once, beside builds and CI; the host's load was between 30 and 125 on 32 cores. No judgement was loosened. It was taught the following.

| Subject | What to add |
|---|---|
| Torn saves | A library in the node writes only a random 1 to 100% of each write's pages, and most superblocks, syncs those, and never returns from the sync. Then one, two or all machines lose power, half the time with the submitter. An erased disk, an export, a stop or another tear may follow, also in the recovery's first save |
| Stand-ins | That library gives one disk a third of the others' speed, until the command names a stand-in. Notices are not in `--events`. Nodes need different sets of processors |
| `racing` | 8,000 steps of 0.3 ms, which write a file and read it back. It is quick without `TESSEL_LOW_THRESHOLDS`, under which every save is |
| False alarms | A `failed` event before the first fault is counted. The 146 runs from b27dcaa8 on had none |

| Build | Seeds | Runs | With low thresholds | Faults | Of them tears | Stand-ins | Flagged |
|---|---|---|---|---|---|---|---|
| ce9a9d6c | From 10100000, and 10200000 (tears) | 42 | 24 | 243 | 58 | | 0 |
| 45e2d5ac | From 10300000 (slow disks) and 10400000 | 40 | 27 | 105 | 14 | Not noticed | 0 |
| 113dd13e | From 10500000 (slow disks) | 24 | 16 | 50 | 0 | 34 | 0 |
| 113dd13e | From 10600000, on one machine | 24 | 0 | 62 | | | 1 |
| b27dcaa8 | From 10700000 and 10800000 (`racing`), 10900000 (members) and 11000000 | 96 | 36 | 537 | 160 | 18 | 1 |
| **9316a5e6** | **From 11100000 and 11200000** | **50** | **32** | **245** | **60** | **14** | **0** |

The last 50 runs had 205 `run` commands, 1,005 answers of `status`, 21 stops, 44 changes of tunables and 145 resumptions, and all finished. Forty of them used a binary that was made before that commit from the same sources (build 2a102b022e27).
At 45e2d5ac the harness looked for stand-ins among the events, so the 16 runs with slow disks had almost no faults. A tear is counted even if no save began in its 3 s. A seed fixes the choices and not their timing.

## Every flag

| Seed | What was seen | Why |
|---|---|---|
| 10600011 | A folder `unpublished-*` among a finished job's outputs | An earlier run had ended on a full disk, and named that folder. The outputs were right |
| 11000006 | `tessel clean` died of SIGTERM | The fault was SIGTERM to every process of its machine |
| 11000006 | A pause asked for `--accept-older` | The finished job's saves were cleaned away, an output was removed, and the command was given in a new allocation. The manual promises that pause. The job then finished rightly |

## What reading found

Each guess was run on simulated machines, unless it says otherwise, and on the builds up to b27dcaa8. Only `verify`'s rot and two starts with ushers were repeated at 9316a5e6.

| Guess | Outcome |
|---|---|
| `verify` takes a quick job's latest *intact* checkpoint for the saved one | **So it hid rot in the last save,** calling that "not recorded as saved". On a running job, 59 of 150 calls showed half of the saved tiles, for none before. Mended in a86033a8 |
| One copy of an unannounced save is damaged, and the other is away | Read only. The job goes on from the save before, and may lose 100 iterations. The journal said so, but the manual spoke only of copies lost for good. It is mended |
| A shortcut publishes a file that was made from a bad input, and the replay's write is ignored once that is mended | Nine cases, with datasets, a file read back, a file that only the bad input writes, and one machine. Each had the mended values, named the stale file, or was refused for a printed line |
| Shortcuts with writes and read-back meet kills, stops, changes, failures and resizes, half of them on one machine | 36 stories had NumPy's log and files. Three were flagged for a `tuned` event, since the script had set a tunable to its default |
| The keeper compares a replay with the wrong part of its log | 62 stories, with lines of several rows, empty ones, members, prints inside formulas, logs of over 4 MB in a third of them, rotations, lost and sleeping keepers, restored directories, changes and resizes. No job was stopped. In three the script spoilt `log` after the job's end; `printed` was right |
| A kept copy or a ghost changes lawfully under its seal | 60 random programs, each with 5 of 26 statements that keep something and 6 of 20 rare changes, ran with and without saves and kills. None was called damaged, and all had one process's bytes. No transform was among them |
| Spares that have loaded a library, or links that outlive an epoch, hide a change | The last check's 40 changed inputs and libraries, and its 30 flips, were all right or refused |
| An usher is killed or frozen at the start | 18 such starts all finished rightly on the full layout. A kill costs up to 7 s. **An usher that freezes early delays the start by 22 to 28 s,** presumably because its guests wait 5 s and `first_arrivals` waits four times as long as the others took |

## Are the changed tests as strict?

| Change | Verdict |
|---|---|
| `test_flipped_bits.py`: two tests of lines became six cases | Stricter. The first wrong line must be named exactly, and the log must end up right |
| The members' test counts its crash from the flip | That is right, but 130 calls of one worker were **looser** than 95 members shared by two. Since 172122df it has 52, with which it passed 20 runs of 20. A run in which that worker gets fewer members tests less |
| `test_all_hear_of_a_stop_through_relays` used `tessel stop` | **Looser,** since nodes could learn of it from the directory. Since 172122df it tries both ways |
| `test_cost_of_recovery.py` and `test_disks.py` wait for any late save | As strict. They only no longer fail on an empty list |
| Two thawed workers in `test_deliveries.py` mark their write, and `add_picks` waits for a lock | As strict. The write still comes before the judgement |
| `test_replays.py` sets its depth in the command's own environment | Stricter: the depth had not reached the command, in the test that kills a worker too |
| `test_survivors.py` kills its victim without freezing it first | Stricter, and answers the last check |
| `test_shortcuts.py`, `test_saves_in_every_loop.py`, `test_sleepers.py`, `test_upgrades.py` | Stricter: expected failures became tests, and all outputs are compared |
| `test_long_iterations.py` expects other words from `explain` | As strict in what it asks of the splits |
| The simulator's referee takes a holder's waiver for a record | Looser by design, as the manual now is. Two synced copies are demanded as before, and the old schedules still record every save |
| Planted bugs in new lines, moved files and new names | As strict |

## Released programs and stored jobs

At b27dcaa8 and 9316a5e6, all 48 programs of 0.3.0's manual hold, and the ten reproducers of its wrong answers are right. Jobs that 0.3.0 began and stopped were finished with its lines and bytes: with checkpoints, from an archive alone, and from a restart point.
Jobs of 0.2.0 were not tried, since no build of it was at hand.

## For the next check

The harness still draws only faults, and its programs are few. It has no slow processors or networks, and no more than 8 machines, so relays, ushers and stand-ins never met one another there.
The simulator still makes no shortcuts. Keep the harness, since each check has had to teach it again.
