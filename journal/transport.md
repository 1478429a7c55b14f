# The transport: our own shared memory, and UCX between machines

**Overturned in part:** UCX no longer carries TCP; see `strangers-at-the-port.md`. Workers now [give way to other programs](giving-way.md) together.

**Problem.** Every recovery starts all workers again, so starting must be cheap, and a kill must leave
nothing behind. The `latency` shape has about 50 us of arithmetic between its messages, so they must
cost a few microseconds.

## Why not MPI, libfabric, or UCX alone
Probes made before the project began, on one 32-core VM; medians of 3.

| | Start 1,000 processes | 256-byte allreduce, 32 / 1,000 processes | A killed peer |
|---|---|---|---|
| Open MPI, shared memory | 46 s | 41 / 2,227 us | not tried |
| libfabric `net` | 4.8 s | 137 / 4,026 us | a hang, for small messages |
| UCX over TCP | 0.57 s | 174 / 3,070 us | an error in 1-4 ms |
| UCX with its shared memory | 2.0 s | 25 / 1,897 us | 20 kills while starting left 59 files and 7 segments |
| **Own shared memory, UCX between groups** | 0.32 s | 13 / 912 us | as UCX over TCP |

UCX's shared memory also joined two network namespaces behind the back of their link, and lost every
wake-up, so it cannot simulate machines. No library noticed a stopped peer; that is left to the nodes.

## Inside a machine
One `memfd` for each machine and epoch, made by the parent. It has no name, so nothing can leak.
A ring for each pair of workers would be quadratic, and would copy twice. Instead all cut buffers from
one heap, a sender fills a buffer and pushes it on the receiver's list, and the receiver reads it in
place and pushes it back. There is no lock for a dying worker to hold. An exchange that repeats lends
one double buffer for good, and a use is then one store. With 1,000 workers on 20 simulated machines,
after a keyed reduction over all of them, the largest had 8 MB resident and 19 connections.

*A surprise:* an 8 MB state at 1,000 workers peaked at 78 MB resident, though few pages were in use.
Freed buffers went to whichever reader came next, so each reader mapped ever more of the heap.
Preferring a buffer that the reader had before (b5c5d81) made it 55 MB.

*Another:* giving back the pages of buffers that had lain idle for 250 ms looked free. But `grid` takes a histogram every 700 ms, and
paid for all its messages' pages each time. Sparing a size that was wanted again (00cc34e) cut that step from 33 to 16 ms.

## Waiting
The probes said: yield, then sleep. Sleeping at once cost 758 us a round against 14; spinning without
a core each cost 193 ms at 256 processes. That was the first version (1e6acdc).

It collapsed beside strangers. With compilers running on the same cores, an 8-byte round of 32 pinned
workers took 4.8 ms, and the main job 28 to 43 ms an iteration, for a yield hands a stranger a whole
time slice. Spinning for 200 us did not help (30 to 33 ms), and 5 ms was worse (about 100 ms).
A sleeper, though, gets its core back when it is woken. So `transport/wait_policy.h` times its yields,
and sleeps instead while they are long. With 4 workers and one busy loop on one of their cores, the
old code did not finish a half-second benchmark in 4 s; the new took 6.5 us a round. With every core
overloaded, an iteration still takes milliseconds. Asking the scheduler for 200 us slices gave 2.9,
5.1 and 4.0 ms against 3.5, 4.9 and 5.4 in alternating runs, and was left out.

### Sleeping was the wrong cure, twice
**A busy hypervisor.** In one spell of host contention `latency` ran twenty times slower than usual. A yield is also long when the host
takes the processor away, so workers saw strangers that were not there, and slept; a halted virtual processor is slow to get back.
We could not make a host busy on demand, so that account is inferred, not shown. Now (e6d5bbb) a yield counts only if this kernel ran
another thread in it, a worker is wary only when such yields take most of its time, and with a core of its own it sleeps after 200 ms, not 20.
On a quiet box nothing changed: 1.15-1.18 s against 1.11-1.22 s for 4,000 iterations with checkpoints.

**One busy loop** reproduced as bad a collapse: 600 iterations with checkpoints took 3.0 s instead of 0.21, sleeping or not, and MPI's 0.24 s
instead of 0.18. Linux schedules each session as a group, and a detached job has a session of its own. Its 32 threads then share one
group's weight, so against a stranger a pinned worker gets a thirtieth of its core. MPI does as badly when the stranger is in another session.
Seconds for 600 iterations of `latency` without checkpoints, about 0.06 when alone; 32 processes on a quiet EPYC, two runs each:

| Busy loops | Sleep | Never yield | Sleep, with 100 us slices | **Move to another core** | MPI |
|---|---|---|---|---|---|
| 1, same session | 0.17, 0.20 | 0.16, 0.15 | 0.18, 0.16 | 0.17, 0.14 | 0.15, 0.16 |
| 1, another session | over 2.5 | over 2.5 | over 2.5 | 0.13, 0.14 | over 2.5 |
| 8, same session | 1.14, 1.28 | over 2.5 | 1.18, 1.20 | 0.24, 0.18 | over 2.5 |

Two of our workers on one core yield to each other, and that costs only a factor of two. So a wary worker leaves its core
(`transport/pin.h`, 76b9fd6), tries it again later, and sleeps only if it finds strangers everywhere. With checkpoints and one busy loop,
`latency` then took 0.27 s (MPI 0.25), and 200 iterations of `grid` 3.5 s, where staying put took over 10. The losers were switches that never
reached the main branch.

### Waking
A sleeper must be woken by a neighbour or by a socket. A futex cannot wait for both, and eventfds
would put 1,000 descriptors in 1,000 processes, so it sits in `ppoll` and is sent SIGURG.

## Traps in UCX
- Merely linking it installs handlers for SIGHUP, SIGSEGV and others, and it logs to standard output.
- Only a connection reports a death; a receive does not. A wait that goes to sleep makes one.
- A long message can be overtaken by a short one, as it completes later. `Network` restores the order.
- Segments of 256 KB doubled the probe's bandwidth at 64 KB (0.64 to 1.46 GB/s).

**Not measured:** InfiniBand, RoCE, and UCX's active messages, which would save one copy.
