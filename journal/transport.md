# The transport: our own shared memory, and UCX between machines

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

## Waiting
The probes said: yield, then sleep. Sleeping at once cost 758 us a round against 14; spinning without
a core each cost 193 ms at 256 processes. That was the first version (1e6acdc).

It collapsed beside strangers. With compilers running on the same cores, an 8-byte round of 32 pinned
workers took 4.8 ms, and the main job 28 to 43 ms an iteration, for a yield hands a stranger a whole
time slice. Spinning for 200 us did not help (30 to 33 ms), and 5 ms was worse (about 100 ms).
A sleeper, though, gets its core back when it is woken. So `transport/patience.h` times its yields,
and sleeps instead while they are long. With 4 workers and one busy loop on one of their cores, the
old code did not finish a half-second benchmark in 4 s; the new took 6.5 us a round. With every core
overloaded, an iteration still takes milliseconds. Asking the scheduler for 200 us slices gave 2.9,
5.1 and 4.0 ms against 3.5, 4.9 and 5.4 in alternating runs, and was left out.

A sleeper must be woken by a neighbour or by a socket. A futex cannot wait for both, and eventfds
would put 1,000 descriptors in 1,000 processes, so it sits in `ppoll` and is sent SIGURG.

## Traps in UCX
- Merely linking it installs handlers for SIGHUP, SIGSEGV and others, and it logs to standard output.
- Only a connection reports a death; a receive does not. A wait that goes to sleep makes one.
- A long message can be overtaken by a short one, as it completes later. `Network` restores the order.
- Segments of 256 KB doubled the probe's bandwidth at 64 KB (0.64 to 1.46 GB/s).

**Not measured:** InfiniBand, RoCE, and UCX's active messages, which would save one copy.
