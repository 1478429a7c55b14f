# The fastest network that all reach

**Problem.** Tessel took the default route, which at many sites is 1 Gb/s beside a fabric with IP. A replay gave 21 ms an iteration there, against 6.

| Option | |
|---|---|
| Each node takes its fastest interface | Fails wherever one machine lacks it, and on a container's bridge, which has the same subnet on every machine and joins none |
| Each connection tries the fast address, and then the slow | No agreement is needed. But a firewall costs each connection a timeout, and nobody can say at the start which network the job is on |
| The coordinator tries the common subnet, and falls back if the epoch fails | A job without checkpoints gets no second epoch, so one that used to run would end |
| **A node offers a network once it has reached the submitter on it; the coordinator takes the fastest that all holders offer** | Chosen. It only changes the docks' addresses in the roster, and workers listen where their dock does |

Orders and heartbeats stay on the default route, where no checkpoint can crowd them. The choice is made for each epoch, so a spare that lacks the network moves the job to a slower one, with a notice. Seating does not yet prefer machines that have it.

**What we had missed.** The first version never left its choice. A tester took the fast network down in mid-job, closed it between the nodes only, and gave it a wrong MTU; each time the job paused or stalled, where 0.3.0 ran.
Now an unreachable dock or a stall on a chosen network blames no machine. If all the holders are there for the next epoch, the coordinator gives that network up; if one is lost, that was the cause. A job without checkpoints has no next epoch, and so keeps to the default route.
So one dead port slows the whole job even if there is a spare, and a new coordinator tries the network again.

**Limits.** The submitter must be on that network, as it is under `sbatch`, and a node must see the job's directory and start after the submitter. Speeds are the drivers', so on virtual machines that give none, nothing changes.
The call proves the way to the submitter only, and with small packets. The rule for slow links still times the default route. It was tested in namespaces whose speeds were faked, and no gain was timed.
