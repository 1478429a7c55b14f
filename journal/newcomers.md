# Machines that come back

## The problem
Finding 13 of [the independent check](checking-the-promises.md). A rack was lost, the job went on, and the rack came back. `status` showed its machines as spares, but they had no vote,
the holders had been paired without them, and a successor to the coordinator did not know of them. So the loss of a second rack paused the job for good, or took both copies of a tile.
The simulator had missed it because no schedule lost a second domain, and the model because it checks only that nothing wrong is chosen, not that anything can be.

## Options
These were weighed on paper, and only the last was built.

| | Why not |
|---|---|
| Vote newcomers in during the epoch, as lost spares are voted out | A machine that was cut off has stood as coordinator and promised itself a later epoch, so it may accept nothing of this one. That needs Raft's pre-vote, or a second counter. And new pairs need a new epoch anyway |
| Give it a new name, so that it has promised nothing | A deposed coordinator could then erase the voters of its successor |
| Keep absent machines among the voters | An erased one comes back under a new name, and the absent count against every majority |
| Begin a new epoch for every newcomer | Among 2,000 machines some spare is always rebooting, and each would restart all workers |
| **Begin one if it would survive a loss that the present one would not** | Chosen. It adds no rule to Paxos. One more spare among many changes nothing, and a returning rack costs one restart and no iteration that was saved |

The price is that a small job restarts its workers when its only spare returns, since two voters cannot lose one without a client. A machine that keeps coming and going
would do that for ever, so the delay doubles each time: 100 returns in 500 s gave at most 6 restarts.

No design can protect a job in the instant in which a rack returns, since the tiles have to be copied first. So `status` calls such machines `joining` until they count.
A newcomer that is not needed stays outside the roster, and the heartbeats name it to the two heirs, so that a successor calls it and waits for it.

## How it is held
The simulator's `racks` schedule loses four domains in turn. With the fix taken out, 13 of its first 100 seeds fail. `tests/model/domains.pml` visits every order of losses and returns for up to nine machines.
A wrong guess: we expected the pairs to matter most, but the model found no fault with a rule that looks only at votes. In a line of up to nine, whatever spoils the pairs also
spoils the majority. Uneven racks can spoil the pairs alone, and a test of the simulator has that case.

With the fix, 60 runs of `racks` weather had no finding. Of 40 more, one paused for 0.4 s (seed 60050): a machine that had been cut off was seated again and at once reported a broken link, most likely an old connection
that timed out. So a healthy machine was left out just as a second rack was lost. One that is blamed for the first time is now tried again before the job pauses. The next 50 runs, that seed among them, had no finding.

A later check found a gap (finding 18). Five processes on four machines fit on three, and a job that had been squeezed so weighed a newcomer by an epoch of *three* holders, of which two must share a rack.
So it listed the machine, and kept both copies of some tiles in one rack. It now weighs the epoch that it would really begin. The model always has all its holders, so could not see this.
