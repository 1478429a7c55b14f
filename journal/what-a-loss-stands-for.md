# What a loss stands for

This goes on from [the survivors' processes](survivors-keep-their-processes.md).

## The problem
A silent loss stood the paced job of `bench/failures/goodput.py` for 2.0 to 2.6 s, where 96% allows 2.4. That was 1.3 s of noticing, 0.15 s of recovery, and 0 to 1.6 s of repeated iterations.
A job of under 20 s repeated its whole set-up. A recovery made 6.6 connections for each machine and 9 to 11 syncs, for targets of 2 and 8. And it still asked the file server for the keys and the libraries.

## Noticing
A lookout needs 0.9 s without an answer: a machine that stands for 0.7 s is slow and not dead, and TCP's second resend comes after 0.6 s. But it began to count only when the coordinator asked, 0.2 to 0.5 s after the loss.

| Option | Verdict |
|---|---|
| Wait 0.7 s | [Tried before](sick-machines.md#silence): it gave up a stuttering coordinator. It gains as much on average, but gives up a machine after as little as 0.9 s |
| More heartbeats | Each takes a core from a worker, on every machine, for the whole job |
| **Ping the partner and the ward in the first tick in which the workers end no iteration** | The evidence is the same 0.9 s, and begins 0.1 to 0.2 s after the loss. A job whose iterations take over a tick pays three pings for each |

With 65 machines a frozen one was given up after 1.15 s. Only up to 32 machines ping their coordinator so.

## Repeated iterations
Saves came every 25 to 50 iterations until the first failure, however slow the iterations and however small the state. With iterations of a second, a job lost 25 s to spare itself some milliseconds.
Now it saves once the unsaved work is half a second, 500 times what a save takes from the workers, and ten times a save's whole length. The first bound limits syncs, and the second the disk's wear, to some 4 MB/s.

We first meant to shorten the pacer's interval. But the next save cannot be named before the last limit, so a short interval is a short lead, and every hiccup of a disk would then hold the workers. So the save is hastened, and the limit stays.
Such a save is never called overdue, or long iterations would get interim saves every few seconds. A job whose iterations take under 10 ms, as the typical one's do, is not affected.

## A young job
| Option | Verdict |
|---|---|
| Rebuild only the lost tiles' operator | Not built. The newcomer would assemble as much as each worker did at first, so the wall time is much the same |
| Store it with the first save | A job of 5 s would pay a tenth of its set-up for nothing |
| **Earn the 3% of the job's foreseen length at once,** and not of its age | The same budget, spent sooner |

The main job on `rays` with 26 million nonzeros now has its operator on both disks at its second save, iteration 50. Before that a recovery still repeats the set-up.
**A loop with a `break` has no foreseen length,** so such a job still earns by its age, and needs some 15 s. That includes the job of `bench/failures/table.py`. We first took its iteration 146 for a gain, but on a loaded host that was only its age.

## The file server
**Keys.** Rank 0 waited up to 1 s for a look at them, and if that hung, its thread made it unfit for the next epoch. Now its node looks, and ends the epoch if it finds them open. Nothing waits.

**Libraries.** A spare now loads them while it stands by. That was ruled out before, since one that was changed and put back meanwhile would pass the job's check. So the check had to be of what is loaded, and not of the path.

| Option | Verdict |
|---|---|
| Remember the file's hash from the time of loading | Blind to a library that is overwritten in place, which a recovery used to refuse |
| Check later, in the background or at the next use of a file | Saves would rest on the changed code meanwhile |
| Load a private copy | It breaks `$ORIGIN`, and debuggers |
| **Keep the whole file mapped, and hash the mapping** | It asks the server nothing, and sees just what the code sees |

If all workers have the job's hash, the path is not looked at. Otherwise it is checked as before, and a worker that has loaded something else fails. So a library that is replaced by a rename no longer stops a job whose spare has the first.
A library of over 16 MB is not held, since 2,000 machines would each read all of it. A spare loads on as few cores as a worker gets, since OpenMP counts them then, and gives up if the library starts threads.

**The list of inputs** was already off the server's path until the job next uses a file. Its [cost of 10 µs a file](bugs/recovery_grows_with_the_inputs_read.md) is still there. Putting it off would gain nothing, since a job that has read many files soon reads another.

## Calls and syncs
`scale_counts.py control`: 65 machines of 2 workers, of which the first relay is killed. We logged every `connect`.

| Connections | Before | After | How |
|---|--:|--:|---|
| For copies | 134 | 8 | An idle one begins the next epoch with a new Hello |
| A relay's orphans test their links | 75 | 0 | They wait 0.3 s, by when the next epoch has mostly begun |
| They call the coordinator, while it calls them | 32 | 0 | They wait for its call |
| The keeper and `tessel status` ask every node | up to 69 each | a few | They ask the last coordinator first, and stop at one that has a majority |
| The coordinator to the orphans; the new relay to them; the newcomer's workers | 113 | 113 | |

That is 1.95 for each machine, so the target of 2 has no slack in this worst case. A survivor syncs 6 times: both copies share one sync of their folder, and the first commit stands for the settled record, as `Record::advance` had always said.
The script counts up to three more if it catches a save that was under way, or the next.

## Smaller things
- **A member under way** made its worker unfit for the next epoch. It now stops at its next iteration, wait or offer of a save. The worker waits 0.1 s for that, and no longer, since a new process would be ready as soon as the newcomer.
- **A hung disk** was charged only from when the workers stood, and by gauges that are read once a second. But the 50 iterations before are lost with it. Now one that alone has finished nothing for 3.3 s is charged all that time.
- **A newcomer** was called a straggler for storing its copies while the other disks were idle. No disk that is writing is judged until the epoch computes.
- **The model** assumed 0.1 s for calling the workers. `bench/whole_job/recovery_counts.py` now times that.

## Measured
**A recovery of `rays`** with 26 million nonzeros on four simulated machines, in seconds, three runs of each.

| | Before | After |
|---|---|---|
| The main job loses a machine at an age of 4 to 6 s: until `resumed`. Alternating, at a load of 80 | 1.39, 1.37, 1.71 | 0.34, 0.24, 0.30 |
| `table.py --age 4` on a quiet EPYC: the first set-up | | 1.10, 1.13, 1.25 |
| Its first loss, before the operator is kept: until an iteration has ended | | **1.03, 1.08, 0.92** |
| A machine, once it is kept | | 0.22, 0.20, 0.15 |
| The coordinator | | 0.27, 0.19, 0.27 |

So a recovery takes 12 to 25% of the set-up once the operator is kept, for an aim of a third. The older build gave 18 and 21% in one run at an age of 25 s, so that was mostly met before; the gain is the young job's.

**The table of `goodput.py` is not shown to hold.** All bytes were equal. But we ran 27 jobs at once on the quiet machine, which overloaded it: `none` gave 155%, since the load fell during the minute. Use `--jobs 6`.
The first half of those runs is void, and the second is doubtful. The others are from the shared host, at a load of 80 to 150, where `none` gave 95% at one time.

| Failure | Target | Median | Seconds stood | Where |
|---|--:|--:|---|---|
| power | 96% | **95%** | 1.6; before, 2.2 and 2.3 | Shared, one run |
| power-coordinator | 96% | **95%** | 2.1; before, 2.0 and 2.4 | Likewise |
| kill-5s | 90% | 90% | 5.1; before, 4.4 and 5.0 | Likewise |
| hung-disk | 90% | 97% | 5.2, 5.0, 5.2; before, 7.1 and 6.0 | Shared |
| slow-disk | 90% | 95% | 6.1, 6.1, 6.4; before, 4.3 and 5.1 | Shared |
| stalling-disk | 90% | 92% | 5.7, 5.4, 5.2 | Shared |
| file-server-kill, unmount | 90% | 99%, 104% | 1.1 at most | Shared |
| narrow-link | 90% | **83%**, beside `none` at 95% | | Shared. On the overloaded machine it was never replaced, and kept 78% |
| tenth-speed, slow-memory | 90% | 90%, 96% | 4.1 to 4.9; 0.9 to 2.5 | Overloaded |
| flap-freeze, flap-link, oom-killer | 90% | 101% each | 1.8 to 3.8 | Overloaded |
| hung-worker, lemon, no-spare-resize | 75%, 75%, 60% | 87%, 95%, 107% | 12; 5; 1.4 | Overloaded |

`kill`, `freeze`, `rack`, `second-loss`, `half-speed` and `dead-spares` have no valid figure. The earlier pings and the cheap saves were not timed apart, but for the 1.15 s above.

**An hour** (`hour.py --seed 2 --sleep-ms 20`, `rays` at size 32, at a load of 60 to 350; before the rule for hung disks): 59 faults cost 3% of the speed. The bytes were equal, and neither job had a false alarm.
The slowest 1% of 124,399 iterations took from 45 ms to 9 s, and 136 ms on average, against 61 undisturbed.

**The model** gives 2.7 s for a silent loss, or 95%: noticing 1.2, regrouping 0.7, recalling 0.2, hops and syncs 0.1, restoring 0.3, repeating 0.3. Its counts are from the quiet machine, without the nodes' own noise.
Recalling was 5.5 ms for each of 14 workers on a machine, and is scaled to 32, which overstates it.

## Next
- Run the whole table on a quiet host, and find why `narrow-link` is replaced late. [A later entry](the-table-of-failures.md) does both.
- Let a loop's limit count as its foreseen length even if it has a `break`, at least once the job has run for a while.
- [A private loop over a slow function](bugs/inner_scalar_loop_is_never_saved.md) is the one loop that is not saved.
- The simulator's workers have no stuck disks, make no shortcuts and load no libraries, so only real processes test those rules.
- A spare that joins during an epoch has no seat, so its workers are not started or warmed until the next.
- Nothing here has run on separate machines.
