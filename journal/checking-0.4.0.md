# Checking the promises of 0.4.0

**Problem.** Before the release every save got its record again, and ushers, the pacing and packing of saves, the accounts of slow machines and reductions by key all changed. Trips can now be put off.
No earlier check had tried failure domains, faults under load on more than 8 machines, or a coordinator that hangs up on the machines behind its relays.
A model that wrote none of the product listed the promises, recorded jobs under faults, and held each record against the list. It also read the new code and the changed fault tests.

**Result.** At e7b0391b, the final source, **301 fresh seeds gave no flag**: 300, and one of 1,000 processes. Nor did 24 on one machine.
At 89e59ba4 the harness showed the loss of 53 to 83 iterations that saves without a record allowed, and it has not since b525f088. Three small things are open, and none changes a value: see [every flag](#every-flag).
**Our reading missed both bugs of put-off trips,** which [another trial](trying-put-off-trips.md) found.

## The promises

They are those of [the last check](checking-saves-without-a-record.md#the-promises) and [the one after 0.3.0](checking-the-promises-after-0.3.0.md#the-promises-and-how-each-is-judged), and are judged in the same way. These are new:

| Promise | The record must show |
|---|---|
| A save is never given up unasked, even if nobody outside has heard of it | The submitter is away, all power fails, and both copies of one tile are spoilt. The job pauses, or its workers' own trace shows at most 50 iterations repeated |
| A job survives the loss for good of a domain, or of a contiguous third | Those machines lose power and are erased, some just after a blackout or a stand-in. It finishes without `--accept-older`, from its last save |
| A machine that came back counts once `status` says so | The next domain is lost as soon as `status` says `running`, and lists every living node and none as `joining` |
| Relays, ushers and hanging up change no promise | All the old judgements, on up to 43 machines, and on 54 in the large run |
| A save, a line or a file holds the trips that were put off | NumPy's values in each, and in each export |

Not judged: how soon a failure is noticed, RDMA, a real file server, lost mounts, a bad archive, and the language. All machines shared one kernel.

## Method

The harness is the one that was used for 0.3.0, and is not in the repository. Each machine has its own network, host name and ext4 disk. Jobs start by `node --join`, sshd or Slurm.
Up to 18 ran at once, beside builds and CI. The host's load was between 20 and 680 on 32 cores. It was taught the last three checks' rules again, with tears, slow disks and low thresholds, but not their mounts and bad archives. The rest is new.

| Subject | What to add |
|---|---|
| Sizes | Besides 2 to 6 working machines: 9 to 14, which have relays with low thresholds, and 33 to 38, which have ushers without. Give those permanent neighbours, since the host's table is shared by all namespaces |
| Domains | Three or four racks, with labels shuffled so that names tell nothing, by each launcher's own way. A rack is erased or cut off. Without labels, a contiguous third is |
| The mesh | `ss` shows to whom the coordinator has no connection. Those machines, their relays and the coordinator are killed, frozen or reset, or lose their link to it, often just after a `resumed` |
| Both copies | It reads the copies' superblocks, and flips a bit in a part that only the last save uses, in its manifest or in its superblock. Or one holder is erased, or stays away |
| Held workers | In a quarter of the runs every sync of a copy takes 0.4 or 0.6 s, which should bring in the thorough packing. No counter was read, and no alternating intervals were seen |
| Slow machines | Besides disks: one that runs a quarter of the time, or has a link of 1 Mbit/s |
| Allowed, as the manual does | The end is repeated from the last save after a change or a removed output. A failed job whose submitter was struck may leave covered files aside. `stop` may say that a command in flight has resumed the job |

| Build | Seeds | Runs | Faults | Flagged |
|---|---|---|---|---|
| 89e59ba4 | From 12000000 (untaught) and 12100000 | 8, and 24 | 104 in the 24 | 2, and 2 |
| 89e59ba4 | From 12200000 (both copies), 12300000 and 12600000 (domains), 12400000, and 12500000 (mesh) | 80 | 347 | 8 |
| dad0b77a | 12200000 again with 29 more (both copies), and 12700000 | 31 | 80 | 0 |
| cd037f10 | From 12800000 (held workers) and 12900000 | 58 | 262 | 0 |
| 84d0e3b5 | From 13000000 (starts with ushers) and 13000100, and 13100000; on one machine from 13200000 | 27, and 24 | 99 | 0, and 2 |
| db5a67fa | From 13300000; on one machine from 13400000 | 40, and 24 | 204 | 0 |
| 7ad0f636 | 14000000 (1,000 processes), and from 14100000 | 102 | 475 | 3 |
| 876da072 | From 15000000 | 176 | 894 | 0 |
| **e7b0391b** | **16000000 (1,000 processes) to 16000300; on one machine from 16100000** | **301, and 24** | **1,473** | **0** |

The last 301 runs took 24 minutes. They had 1,120 `run` commands, 7,219 answers of `status`, 167 exports, 142 stops, 182 changes of tunables and 776 resumptions. All finished, and none lost over 50 iterations unasked.
Of them 87 had more than 8 machines, and 15 more than 32. They lost 49 domains or thirds, tore 40 saves, spoilt both copies 21 times and had 17 stand-ins. No `failed` event came before a run's first fault.

The run of 1,000 had 40 working machines and 14 spares in four racks, and fed a non-commutative reduction into each step. It lost a rack for good, two coordinators and three more machines, and once all power. It repeated at most 24 iterations, and ended with NumPy's values.

**A flaw of the harness.** Up to 84d0e3b5 the binary was not called `tessel`, and some faults find their victims by that name. In those runs no node got SIGTERM by itself or SIGUSR1, and on one machine a power cut spared the command. It now insists on the name.

## Every flag

| Seed | What was seen | Why |
|---|---|---|
| 12200000, 12200001, 12200005 | 73, 83 and 53 iterations were lost | **Promise 3 broken,** as [was known](saves-without-a-record.md): both superblocks were damaged, or one copy was damaged and the other erased. Mended in b525f088 |
| 14100005 | A failed job's files lay in `unpublished-*`, although a save covered them | **Open, in the manual's words only.** The submitter was down while a file was written twice, so its successor had a gap in the writes and published none. Nothing is lost. [Files](../docs/files.md#when-outputs-appear) allows it, but the first rule of [operating](../docs/operating.md#what-the-command-may-change) speaks only of later writes |
| 14100085 | After SIGUSR1 to a node, the attached command said "paused" and not "stopped" | **Open.** The coordinator had just lost power. Its successor stopped the job and left before the submitter had found it, and only a newcomer remained. `tessel stop` then ended the wait, and the job resumed from its last save |
| 13200010 | A job on one machine began afresh, and its log was not the right one | **Open.** By the flaw above, its disk was swapped in the command's first moments. With a bind mount that leaves within 30 ms of the start, 3 commands of 37 did that, and 3 others had not ended after 30 s. The first three made a new job under the mount point, as a command given just after would. They printed the right lines, and the real job's log stayed as it was |
| 13200009 | `unpublished-*` among a finished job's outputs | By that flaw too: the command outlived its disk, and named the folder |
| 14100095 | `stop` ended with 75, and said to stop again | Rightly: a change that was given 8 ms earlier had resumed the job |
| 12300005 | A finished job with a removed output paused | The judge's mistake: an archive need not have the last save, and the manual promises that pause |
| 12400001, 12400011, 12400013, 12400033 | A worker started from before a published write | The judge's mistake: the finish had published it, and the end was repeated |
| 12100009 | A job stayed paused without a majority | The harness erased four of seven voters in 4 s, trusting a `status` that still listed two dead spares |
| 12100012; 12000004, 12000006 | The harness crashed; it had not been taught `unpublished-*` | Void; and today's rule |

## What reading found

Nothing that broke a promise.

| Guess | Outcome |
|---|---|
| A prefix code does not come back as it went | 21 million blocks of eight kinds did, 1 million of them under ASan and UBSan. Damaged ones were read without a report |
| Trips that are put off meet calls, recursion, members, files, single elements, scans or `continue` | 16 programs, of which 11 put trips off, had the interpreter's values on three layouts |
| A check of the seals comes before those trips catch up | **We saw that order, and wrongly took its window for too short to matter,** without running it. A later loop makes it long. Spectra we did not think of |
| Tallies wrap, or a thin table or a neighbour's few keys change an order | Five programs with negative and huge counts, signed zeros, ties and windows were right at both thresholds |
| Swapped lists of distances break their seal | Eight gathers from tables with up to five buffers were right, with saves, and none was called damaged |
| `status --field` differs from what the batch script used to match | It agreed on 24 running and stopped jobs of this build, 0.3.0 and 0.2.0 |
| A late spare or a frozen machine spoils a start with ushers | 16 such starts with more faults all finished on the full layout |

## Are the changed tests as strict?

| Change | Verdict |
|---|---|
| The referee no longer takes a waiver for a record | Stricter, as it was before |
| `test_quick_saves.py`, `test_simulated_quick_saves.py` and their model are deleted | Sound, since their mechanism is gone. `test_moments.py` still kills a machine at each step of a save |
| `test_disks.py` damages both superblocks of an unannounced save | New, and it takes the way that is hardest to tell from a save that was never made |
| `Job.start` is split, for a test of a frozen usher | As strict |
| One test in `test_saves_in_every_loop.py` is skipped under a sanitizer | As strict in every plain build |
| `test_flipped_bits.py`, `test_long_iterations.py`, `test_simulator.py` | They only gained cases, three of which are strict expected failures |

## The five rules, as a user meets them

Each had a seeded generator with an oracle of its own, which ran for 31 minutes at 89e59ba4. The five ran side by side, and writing them took a few minutes. So this is half an hour of running, and not of thought.

| Rule | Tried | Found |
|---|---|---|
| `glob` lists only inputs | 27 layouts by hand and 3,733 random ones, each run twice, against Python's `glob` | Nothing. All 384 refusals were needed. All names were ASCII, so it missed that a wildcard stood for a byte |
| A job only moves forward | 139 lives with changes, kills, stops, edits and removed outputs, on one machine and on two | Nothing: statuses and logs were equal, and values right |
| A record means its fields | 6,163 valid generic functions, against the same on each field | Nothing: 3,119 were refused, and 3,044 were equal |
| Laws | 474 lawful reductions and 1,164 mutants, on seven kinds of data | No false refusal. 966 mutants were refused, and 138 were right for their data. **60 ran with a wrong value.** Each of those goes wrong only once a state holds over 300 elements. The manual says that trials are no proof |
| Flipped bits | 172 jobs, and 107 more at 84d0e3b5, with a flip in an input or a matrix, and often a kill or a stop | No wrong value. Four were too slow for the script, all with `max[j](A[i, j] * x[j])`. One command died of SIGUSR1, which came as it was ending after a flip. It flipped no list of indices, and so missed the gathers' distances |

## Released programs, stored jobs and reproducers

At dad0b77a and e7b0391b all 48 programs of 0.3.0's manual hold. Jobs that **0.3.0 and 0.2.0** began and stopped were finished with their lines and bytes: with checkpoints, from an archive alone, and from a restart point.
The stored job of **format 0** is refused and left untouched, also by `export`. `scripts/resume-0.1.0` built that release, went on from iteration 353, and ended with the recorded hashes. Its output in pieces reads rightly.

The 26 reproducers of 0.3.0's open bugs are right at e7b0391b. The one on NFS timed out in its guest while the 1,000 processes ran, and was right on a second run.

Of the 445 older ones, 432 were right at dad0b77a. Eight of the rest are [among those that were replaced](trying-the-rules.md#the-earlier-rounds-reproducers).
Four could not set up, and were right at db5a67fa or 864d4ef6: three had met a newer batch script than their binary, and one's NFS guest gave no result on a crowded host.
The last is **newly stale**: `job_directory_of_another_user_is_trusted` begins by fetching a job's certificate, and that handshake now fails, as it did at 89e59ba4. `test_what_another_user_has_made_is_not_used` has its case.

## For the next check

The harness still draws faults and not programs, and its 14 programs showed none of the four bugs that others found in the last hour. Run a guess, even one that reading seems to refute.
