# Keeping the job's speed when machines die or fall sick

This replaces the rules of [stragglers](stragglers.md), whose gauges mostly stay. [The control plane](control-plane.md) says how it fits with the rest.

## The problem
Among 2,000 machines one is always slow, flapping or silent, and every iteration waits for it. In the minute after such a fault the main job kept 55 to 84% of its speed, and most sick machines were never replaced.
The rule asked for 8 s of evidence, and took a second away for each healthy second, so trouble that came and went never added up. Kills were forgotten at the next save, which comes one iteration after a recovery.

## One account
Each machine has a debt in seconds, by its name, which halves in five minutes and goes to the coordinator's heirs. It is swapped when the debt passes the price of a swap.

| Choice | Why |
|---|---|
| No price under 3 s | Healthy machines stall for a moment. At 90% a minute allows 6 s, of which the recovery takes 2 |
| Good work repays 5% | Charges are never negative, so noise alone would add up |
| Only the debt beyond three times the median machine's counts | On a loaded host all take turns at being slow, and so would a spare |
| A kill costs its machine 0.4 recoveries, and a loss 0.8 | The third kill and the second loss unseat it. Neither starts a swap |
| Losses only make it a last resort | A rack that was lost twice is still needed to keep the copies apart |
| Nodes on the same processors are charged a third | They share a disk too, and a swap among them seldom helps |

**What stays outside it:** the counts of suspicion after a stall, a crash or a broken link. They decide whether the job runs at all, must be cleared when a machine proves innocent, and are what `blame.pml` checks.

**A machine that is always last.** Each worker posts the time that it has waited. A machine that waits a fifth of the time less than the median one, for 3 s and ten iterations on end, is charged on a guess.
Tiles that were last from the start count a tenth, so an uneven job meets its one trial late. If the spare is last too, the first machine is cleared and those tiles are never tried again.
This also catches a machine that is stopped for 50 ms in 100, which no gauge saw: the node's timer is set anew at each tick, and so falls into step with the stutter.

**Lost packets.** The gauge counted timeouts, among them calls to dead machines, so three dead spares got a healthy coordinator replaced. It now counts only `TCPLossProbeRecovery`, a loss that was mended,
which a dead peer never causes. That deleted the rule of ignoring losses for 20 s after a death. Each socket's own `TCP_INFO` was not used: it counts timeouts only from Linux 6.7, and its resends had proved too noisy.

**A narrow link** was missed because the best round trip was taken. The mean shows its queue: 10 ms against 0.4. But a ping meets only what is left of a burst, and at one trip an iteration the charge was 0.18
for a true 0.42, so the machine was still never swapped. An iteration now counts as two trips.

## Silence
After 0.5 s without an answer the coordinator has the machine's partner and ward ping it. If one gets no answer in 0.9 s, and its own workers end no iteration meanwhile, the machine is given up.
The heirs do the same for the coordinator, and the others follow an heir only if they too have heard nothing. The 0.9 s grow to a quarter of a recovery, and double with each machine that comes back.
Without a spare there is no haste. Spares are probed too, so a dead one no longer holds up a recovery for 5 s.

It cannot be much quicker: a machine that stands for 0.7 s in each second must count as slow and not as dead, and TCP's second resend comes after 0.6 s.
We first waited 0.7 s, and 10,000 schedules passed, but two other seeds gave up a stuttering coordinator.
At 0.9 s one schedule in 24,000 still did, when a ping was late as well. So a machine that has just answered a probe late gets twice as long. No vote or promise changed, so neither did the models.

**A sleeping worker** is replaced after 200 usual iterations, at least 8 s, if it is the only one, is not at a file, and that line has not done so before.
The watch for spinning threads cannot be hurried, since it takes a computing thread for a spinning one for up to eight looks. So the quick rule counts only true sleep.

## The file server
A recovery touched it three times: every worker opened the job's directory for its line to the submitter, and rank 0 read the list of inputs and resolved the paths of all that it had read or written.
All three now wait for the first step that uses a file. A job that may go back to an older checkpoint still does them at once.

Rank 0 still looks whether the keys have been opened to others, but waits at most a second for the answer.

Quick recoveries also lost events. A client that was cut off for some seconds still counted as attached when `failed` and `resumed` were sent, where a wait of 5 s had outlasted that. Events are now numbered, and sent again when it attaches.

**Our wrong guess:** that a job could simply outlive an unmounted directory. An independent check showed that `exists` and `glob` then found nothing, and that outputs went under the mount point, with status 0.
Before, the job had ended, unless its directory was on another mount. Now each process remembers the mounts that it has seen, and waits before it looks or writes below one that has gone.
That costs one `poll` of the mount table for each look. At first a mount that another hid, on its own point or above, was not noticed, nor one whose loss uncovered another. So the layers on each point are counted.
Comparing their devices would refuse an ordinary remount. A new mount on a plain folder is taken as a rename of that folder would be, since NFS and automounters make such mounts on their own.

## Shrinking
An epoch's roster may have fewer processes than the job. Nothing else was needed, since a checkpoint already resumes on any number. With one tile for each process, the loss of one machine halves the speed.

## Measured
`bench/failures/goodput.py`: the speed in the minute after the first fault. The host had a load of 140 to 300 on 32 cores, which lengthens recoveries and blurs each figure by about three points.
The old build ran once, and the new one three times, with probes 0.1 s quicker than they are now. All bytes were equal. Misses are in bold.

| Failure | Target | 0.3.0 | Median | Each run |
|---|--:|--:|--:|---|
| none | 96% | 101% | 99% | 97%, 101%, 99% |
| kill | 96% | 95% | 96% | 97%, 96%, 96% |
| power | 96% | 88% | **95%** | 93%, 95%, 95% |
| power-coordinator | 96% | 90% | **95%** | 93%, 95%, 96% |
| freeze | 96% | 88% | 96% | 98%, 96%, 95% |
| kill-5s | 90% | 87% | **81%** | 83%, 81%, 81% |
| rack | 90% | 86% | 98% | 97%, 98%, 98% |
| second-loss | 90% | 81% | 98% | 90%, 98%, 98% |
| dead-spares | 90% | 98% | 103% | 98%, 103%, 104% |
| half-speed | 90% | 57% | 91% | 91%, 93%, 90% |
| tenth-speed | 90% | 77% | 94% | 89%, 94%, 94% |
| slow-memory | 90% | 59% | 94% | 94%, 95%, 92% |
| flap-freeze | 90% | 65% | 100% | 98%, 100%, 100% |
| flap-link | 90% | 66% | 98% | 98%, 100%, 95% |
| narrow-link | 90% | 73% | **87%** | 87%, 82%, 87% |
| slow-disk | 90% | 84% | **89%** | 89%, 89%, 87% |
| stalling-disk | 90% | 78% | 90% | 94%, 89%, 90% |
| hung-disk | 90% | 71% | **88%** | 86%, 88%, 88% |
| oom-killer | 90% | 86% | 98% | 92%, 98%, 98% |
| file-server-kill | 90% | 36% | 99% | 106%, 98%, 99% |
| unmount | 90% | ends | 103% | 103%, 100%, 104% |
| hung-worker | 75% | 0% | 82% | 82%, 82%, 79% |
| lemon | 75% | 55% | 89% | 89%, 85%, 89% |
| no-spare-resize | 60% | 44% | 95% | 96%, 95%, 95% |

`kill-5s` looks worse than before. But with the two builds side by side, a recovery took 0.2 to 0.9 s in both, so we take it for the load; it needs a quiet host.
The accounts alone, before the probes, gave 90% for `flap-freeze`, 88% for `flap-link` and 77% for `lemon` in single runs. The other slow machines owe nothing to the probes.

## Tests that changed
| Check | Now | Why |
|---|---|---|
| The referee: a machine that is named was slow | A disk whose random stalls add up to 3 s counts as slow | The simulator's healthy disks stall for up to 3 s. No rule can bear two of those and still replace a disk in its first stall of 5 s |
| Ten hiccups of 3 s are ignored | They are 40 s apart, not 5. Two of 2 s in a row are ignored too | The old ones cost a fifth of the speed, which is the fault to be mended |
| Losses are ignored for 20 s after a death | Real networks show that dead machines cause none, and the simulator that real ones count at once | The rule is gone |
| A long kernel is no failure | It computes, where it slept | A lone sleeper may be replaced |
| The promises' campaign resumes with `--allow-resize` | It then stops, and resumes without | So that no shortage is excused |

## Not done
[A later entry](survivors-keep-their-processes.md) counts an hour's false alarms, explains `kill-5s` and mends `narrow-link`.

- An hour of false alarms was not counted, and nothing here has run on separate machines.
- A worker that spins is still replaced only after 120 s. Two watches would each stop it with `ptrace` and spoil the other's count, so one would have to look every second.
- `narrow-link`, `slow-disk` and `hung-disk` miss by one to three points. Each pays 3 s, a second or two until the gauges show it, and the iterations since the last save.
- The sleeper's lines and the trials are forgotten at a takeover, so each can cost one more restart.
- What is left of a single failure is mostly the repeated iterations, up to 50. Only more frequent saves would shorten that.
