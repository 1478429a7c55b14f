# Starting a job, and who keeps its records

**Problem.** A job is timed from command to answer, and the `latency` job is over in about a second,
so every ten milliseconds of starting count. Every recovery is a start too. And `tessel run` must be
free to die: people close laptops.

The machine was busy with other work for all of these figures (load 50 to 130 on 32 cores), so they
are CPU times, or pairs taken in turn.

## Workers are forks
Running `tessel --version` costs 6.8 ms of CPU, nearly all of it in mapping and linking 20 libraries.
So each node, and a local run, forks a small single-threaded **zygote** before it grows or starts
threads, and workers are forks of that.

| 1,000 processes, three pairs | Wall seconds |
|---|---|
| Started by exec, 32 at a time, only to print the version | 3.08, 3.01, 3.04 |
| Forked, joined through shared memory, running a one-line program, and reaped | 0.74, 0.49, 0.48 |

As 20 simulated machines, with keys, election and checkpoints, the one-line program finished 1.05 s
after the command. The zygote also gives workers one parent that is always awake to reap them, and
`PR_SET_PDEATHSIG` makes each level die with the one above, so nothing is ever left behind.

## What else was taken out of the way
| Cost | Was | Now |
|---|---|---|
| The compiler's passes, on every run of the main job | 17 ms | The plan is cached with the kernels |
| libcurl and its three dozen libraries, in every process | 4 ms each | Loaded when a node first calls etcd |
| hwloc reading the topology | 21 ms | 6 ms without its plugins and its x86 back end, on a thread while the node starts |
| Ten syncs for the keys and the job's description | 50 ms under load | Done while the nodes start, before they are given the job |

The plan's cache cannot be keyed by the parameters, or a change of `--set` would miss it; nor without
them, since one may size a small array. The checker now notes which settings it looked at.

Cores are claimed by locking the kernel's own `/sys/devices/system/cpu/cpuN`. Any user can, it leaves
no file, and the lock dies with its holder. So two jobs never pin workers to the same core.

## The keeper
The nodes do not need the client, but someone must write the log and the events, hold `srun` and take
streamed outputs.

| Option | Why not |
|---|---|
| `tessel run` itself | Once it is killed, the log stops, and a job that finishes unwatched leaves no record |
| The coordinator | It moves, and may not see the job's directory |
| `tessel run`, with a standby that takes over | Two clients at once still need a way to watch without writing |
| **A detached keeper; every `tessel run` only reads its files** | Chosen |

Only the last was built. Starting, attaching and resuming are then one path, and a follower works from
any machine that sees the directory. It costs up to 0.1 s of delay in printed lines. The end is not
delayed: the starter waits on a socket that closes with the keeper.

## What went wrong
- A resumed job given another `--input` directory carried on with the old inputs, because a
  checkpoint names the files that it does not store. The answer was right and the user was not told.
  It is now refused.
- With no shared directory, a restarted client could not find its nodes, and after a power cut the
  nodes' copies of its address were stale. The client now notes some nodes' addresses, and keeps its
  own port and name from run to run.
- Power cuts on real machines, just after jobs had finished, left four logs ending in zeros. The log
  was synced once a second, which is enough while a checkpoint still holds the lines, but not at the end.
- Fetching outputs from rank 0's machine at the end was the first plan. It would lose a snapshot
  written in mid-run by a machine that later died. Each file is now pushed before the job goes on.
- A killed zygote closes its two sockets one after the other. Its parent heard of the death on one and
  asked the other whether it lived; a unit test caught that once, on a very busy machine.
- etcd refuses a new member for seconds after any start. `--strict-reconfig-check=false` is safe
  here because members join as learners.
- The Slurm test forced a requeued job to start at once, and failed now and then: in the same second,
  Slurm kills it with "Job credential revoked". The test now lets Slurm wait.

## Fuzzing
Under ASan and UBSan, seven minutes each, with no finding: 4.1 million inputs for etcd's replies, 3.1 million for the protocol's
messages and the streams of tiles, 4.5 million for jobs, summaries and streamed outputs' headings, and 73,000 for the frame
reader. The workers' own formats had 7.6 million inputs, in two runs of five minutes on a busy machine, also with no finding: routed
and gathered parcels, keyed pieces, shipped entries, entry lists and letters. They used to believe their lengths, since only messages
with the epoch's secret reach them. Now they are read through `transport::MessageReader`, which checks once for each part or run, never
for each element. Messages of an agreed length (rounds, scans, exchanges) have nothing to parse, and only their length is checked.
Indices are not checked: that would be work for each element, and could not stop a holder of the secret, who may as well forge values.
