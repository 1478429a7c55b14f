# Checking the promises once workers survive

**Problem.** Workers now keep their processes, connections and operators through a recovery. Relays, shortcuts, replays, a new packing, inputs that are read once and a check at every save all came at the same time.
A model that wrote none of that code listed the promises, recorded jobs under faults, and held each record against the list. It also read the new code for ways to break a promise, and read the changed fault tests.

**Result.** At 29b6305a, after the last fixes, 110 fresh seeds gave no wrong output and no wrong line. Nor did 153 at e1bba14d, or 224 on earlier builds. Every flag is explained below; two are small and open: a stop that was not final, and a removed output that is not written again.
Reading found three faults, all in shortcuts: over 50 iterations could be lost, a mended input was refused, and an export was mislabelled. They are mended.

## The promises

They are those of [the last check](checking-the-promises-after-0.3.0.md#the-promises-and-how-each-is-judged), and are judged in the same way. These are new, or newly at risk:

| Promise | The record must show |
|---|---|
| Nothing of a lost epoch survives | NumPy's values from a program whose inputs and matrices are read anew or changed between two saves |
| A survivor loses at most 50 iterations, and none that was saved | Every break in one process's steps is judged as a new start |
| Replays, predictions and packing change no bit | The bytes of an undisturbed run on one process, without replays |
| A long trip with a tunable is saved, and a change or a mended input still takes it from its start | The log, the outputs and each version of a file belong to one history of the tunable |
| A changed input or library is refused | After a loss the job has the first file's results, or ends with 75 and has them once that file is back |
| No save rests on a flipped bit | A flip, a save and a crash give the right outputs |
| A diagnosis is true | No stream or node's log has a crash of Tessel's own, a garbled message, damaged memory or doubted lines |

Not judged: how soon a failure is noticed, failure domains, RDMA, a real file server, slow machines, a bad archive, mounts that are taken away (only covered ones were tried), and the language.
No run had more than 8 machines or 9 processes, so relays ran only with a fan-out of 2.

## Method

The harness is the one that was used for 0.3.0, and is not in the repository. Each machine has its own network, host name and ext4 disk. Jobs start by `node --join`, sshd or Slurm.
Up to 11 ran at once, and the host's load was between 50 and 390 on 32 cores. It was taught the following.

| Subject | What to add |
|---|---|
| Starts | A start is any traced step that does not follow the same process's last. It was a new pid |
| Low thresholds | Half of the seeds set `TESSEL_LOW_THRESHOLDS` and have 3 to 6 working machines. Two thirds set `TESSEL_REPLAY=3`. Reference runs have the same thresholds and `TESSEL_REPLAY=1` |
| `holding` | A program of integers. It reads a dense table anew every 37 steps and a skewed matrix every 83, from three files each, and changes the table every 59 |
| `waving` | `p = r + beta * p; r -= alpha * laplacian(p); x += alpha * p`, with scalars that depend chaotically on a sum. It needs low thresholds and arrays declared `dense`, or nothing is replayed |
| Shortcuts | `splitting` again, with trips of 1.5 s, no write inside them, and one after every third |
| Faults | One working or waiting worker killed or frozen; silences of 0.7 to 2 s; a mount over the shared one, which must stay empty; two to four faults in a row, each at the last one's `failed`, `resumed` or next `saved`. Broken links, resets and hung disks are now drawn too. A sixth of the jobs have `--allow-resize` |
| Stricter | No step backwards is excused after an end. No worker starts from before a published write. A failed job's outputs are exactly what its last save covers, and the rest is in `unpublished-*`. The search for false diagnoses began with seed 9400000 |
| Allowed, as the manual does | An announced smaller layout, with the option and after a fault. Status 1 for a removed output, if nothing is computed. A failed job's hidden folder. A pause for a finished job's cleared save |

| Build | Seeds | Runs | With low thresholds | Faults | Flagged |
|---|---|---|---|---|---|
| b5477a61 | From 9100000, before the teaching | 10 | 0 | 44 | 1 |
| b5477a61 | From 9200000 | 40 | 21 | 195 | 1 |
| 6487fc7a | From 9300000 | 60 | 26 | 297 | 2 |
| db0fc2f4 | From 9400000 (faults in a row) and 9500000 (mounts) | 66 | 29 | 323 | 0 |
| b8379cf6 | From 9600000 (`waving`) | 16 | 16 | 52 | 1 |
| c12419bd | From 9700000, cut short for a newer build | 32 | 11 | 148 | 0 |
| e1bba14d | From 9800000; on one machine, from 9900000 and 9900100 | 130, and 24 | 58, and 12 | 588, on several machines | 2 |
| **29b6305a** | **From 9810000 (shortcuts) and 9820000** | **110** | **51** | **568** | **1** |

The last 110 runs had 417 `run` commands, 1,988 answers of `status`, 46 stops, 117 changes of tunables and 299 resumptions. All finished, and none lost over 50 iterations.
A seed fixes the choices and not their timing. Before seed 9600000, `waving` lacked `dense`. That it is replayed since then rests on `tessel explain`; no counter was read.

**What this missed.** From 73108072 to 58febb44, a replicated dense input was garbage on several machines, with status 0. Windows and bands had wrong answers too. Others found all three, and the 192 runs here from before those fixes showed none.
The harness varies faults and not programs, and none of its programs showed those bugs. Its clean record says little about the compiler or the readers.

## Every flag

| Seed | What was seen | Why |
|---|---|---|
| 9100006 | A job shrank, and named a removed output | Both are today's rules, which the harness had not been taught yet |
| 9200022 | `tessel stop` said "stopped", with status 0, and six more steps were computed | **Open; no value was wrong.** A change, a stop and a split all came just before the end. The job finished. The command that had asked for the change, 1.5 s before the stop, then opened it again, as it does when its change comes too late. It should end with 75 if a stop was asked for meanwhile |
| 9300049 | A pause asked for `--accept-older` | Two of the three voters' disks were erased within 1.3 s, which the manual says needs it. The job went on from its last save |
| 9300050 | A failed job's file was not among its outputs | The judge's mistake: a save of iteration 388 does not cover a write in the next |
| 9600003 | A finished job with a removed output stayed paused | Its save was cleared and it had an archive, so the manual promises that pause. Under Slurm the harness did not yet give its consent |
| 9800014 | A removed output was named, and not written again | The judge's mistake: the last trip wrote it, and the last save came after that |
| 9800101 | The harness crashed, so this run is void | It drew more machines than tiles for a resize. With that mended, the seed passed at 29b6305a |
| 9820012 | A removed output was named with status 1, although the last save was kept and came before its write | **Open: the manual promises more.** The program reads its own files back, and has no tunables, so presumably those copies go when it finishes. It happens without a fault, and did at 20388423. No value is wrong |

## What reading found

Each guess was run on simulated machines.

| Guess | Outcome |
|---|---|
| The gate counts from a shortcut's iteration, but after a change a crash goes back to its base | **Promise 3 broken.** Workers at 103 started again at 50, in four runs of six. Mended in e1bba14d |
| A shortcut rests on the input that its trip has read | **A job lost.** A mended input was refused, with the advice to start afresh. The build before shortcuts went on. Mended in e1bba14d. That worked only for the first failure, which 80f1ac1f mends |
| An export of a shortcut | It gave values from inside the trip as those of the iteration's end. Since e1bba14d it says so |
| Shortcuts meet kills, stops, changes, failures, writes, resizes and archives | 84 stories had NumPy's outputs and log, and no file of another history. 19 were flagged for shown lines that left the log. In each, a failure and a change took back lines after the last save, as the manual says, and the script's excuse for that was faulty. With that mended, the last 20 had no flag at 29b6305a. A first batch of 16 is void: its program had a second loop of iterations, which its oracle did not allow for |
| Shortcuts meet replays, predictions, `each`, calls, scans and inputs that are read anew | 56 random programs had the bytes of a twin that reads each trip's value from a file. One differed at first, since a change rightly fell after an `each` in mid-trip |
| A new kind of step does not list what it reads, so a save rests on a flip | 15 kinds of statement, with both thresholds: bands, scans, recurrences, private loops, picked rows and others. All 30 were right |
| A survivor's kernels or arrays hide a changed file, or a hash taken in passing differs from a plain one | 70 stories, with libraries, both orders of `.npy`, HDF5, matrices, parts and sizes. All were right or refused |
| A survivor leaks | Its descriptors, threads, mappings and memory were level over 16 recoveries |
| A worker that is left behind takes the next epoch's mark for data | Read only: each frame has a hash, so it fails. Its message would blame the network |

## Are the changed tests as strict?

| Change | Verdict |
|---|---|
| A worker is "born" when it takes the name `tessel-worker`, and `losses` and `stays_finished` go by pid and birth | As strict today. But if that name changes, survivors silently go unjudged |
| `test_flipped_bits.py`: a recovery where status 74 was expected | Stricter: the bytes must be right, and the stop's test can no longer be passed by a regular check |
| `test_lines_that_a_replay_contradicts_are_named` has a fourth step | As strict. With three, the survivor could leave the loop and rightly find the damage itself |
| `ASwapWaitsForASaveThatWasChecked` is deleted | Sound, since no save is unchecked. A crash after a flip is tested, and would show one |
| `AHiccupIsIgnored` became two tests; a disk's chance stalls are repaid, and excuse only a naming for the disk | Stricter. Both answer the last check |
| The expected failure for inner loops with tunables is deleted | `test_shortcuts.py` tests both of its loops, and keeps an expected failure for what is left |
| The simulator's network tells of a death, and breaks a connection, only where one is open | As strict, and truer: a coordinator that has hung up gets no notice |
| The simulator looks into bundles | It opens heartbeats, invitations, promises and halts only when tracing. As strict, since the referee judges none of those messages |
| "Announcing before the client has synced" is planted in a new line | As strict for `saved`, which is what the referee must catch. It no longer plants that bug for other events |
| The submitter with an old disk, in `test_deliveries.py`, is held after its loop | As strict: it still dies in a repeated end, before the write. A save at 300 could skip the old place |
| `test_random_lives.py`, the spares that are switched off, and the paused job that shrinks | Stricter: all files count, and outputs are compared |
| `test_fast_network.py` waits for the command's first line | As strict |
| `test_shortcuts.py` | It only gained cases and assertions |
| `test_and_so_do_the_connections_between_them` counts only workers' connections, and freezes its victim before the kill | The count is right. The fault is **looser**: no test now shows that any connection outlives a plain kill. That bears on speed, and on no promise |
| The random programs' referee lets a subscript's error name some of the indices | **Slightly looser:** it does not check that they are those on which the look-up depends. Values are judged as before |

The simulator's workers make no shortcuts, and Spin has no model of them. All the faults that reading found lay there.

## Have the gaps in checking memory no cure?

[Its argument](checking-memory.md) holds in part.

- **It holds** that no save can be vouched for without hashing what was read, and that values which change in every iteration have no affordable cure in software.
- **"Doubles its traffic" is not a bound.** A kernel could hash a block while that is in cache. That costs arithmetic and much work on the compiler, but no second reading.
- **Schedules, copies of operands and pruned rows can be covered.** They last and never change, like an operator. They could be sealed, or made again from sealed data. That is unbuilt, and not impossible.
- **A line printed from damage has a cure too:** hold lines until the next check. It would delay them by up to a save, so this is a choice.

Since the manual assumes error-correcting memory, and names these gaps, no promise is broken.

## Released programs and stored jobs

At e1bba14d and 29b6305a, all 48 programs of 0.3.0's manual hold. Jobs that 0.3.0 began and stopped were finished with its lines and bytes: with checkpoints, from an archive alone, and from a restart point. Those of 0.2.0 were not tried.
The ten reproducers of 0.3.0's wrong answers were all right at e1bba14d.

## For the next check

Give the simulator shortcuts. Let the harness draw random programs and inputs as well as faults. Keep it, with these lessons, since each check so far has had to teach it again.
