# What separate machines showed

**Problem.** Simulated machines share a kernel, a disk cache and a fast loopback. They hide what a
message costs and what a power cut loses. So we ran on up to 125 virtual machines; the figures are in
[scaling-at-0.1.0.md](scaling-at-0.1.0.md). The first job there worked, and gave the same bytes on AMD
processors as at home on Intel. Three things were wrong that no local test had shown.

## A round that nobody counted
At 64 machines every small reduction took 11 to 12.5 ms, but the top 16 took 23.6 and the fused test
21.1. Their twins took 15.9 and 15.0.

*A wrong guess:* that the network treats larger packets differently. A plain TCP echo took the same 1.2
to 1.6 ms from 8 bytes to 16 KB. `--profile` on simulated machines then showed twice the messages for
as many rounds. `top_k` indexes a small array, so its `combine` might fail, and only the worker that
combines would know. The runtime therefore asked everyone afterwards, in an all-reduce that the `rounds`
counter left out. The main job paid for it in every iteration.

Now a byte rides behind such a state and says whether it came of a failure (1397866). The top 16 took
14.1 ms beside a sum's 12.5, and the fused test 13.6 beside its twin's 16.4. A test counts the messages.
Keyed reductions and scans that can fail still ask afterwards.

## Everyone talking to everyone
With 1,000 processes, `latency` took 56 ms an iteration and `skew` took 2 s. Each worker held about 740
sockets, because the sparse exchange sent a message for each pair of workers. With relays (05c0583) it
took 168 ms and about 90 sockets; the rival took 312 ms.

## Random faults
Eleven jobs at a time, each of 8 processes on 4 machines with 2 spares and no shared directory; half ran
the main job and half an integer program that prints. In about two minutes each met an erased disk, five
random kills or freezes (of a worker, a node, or the client and its keeper), a one-way partition and
three or four power cuts on all machines, two of them 5 s apart. Some jobs finished before the last
faults. We compared outputs, log and the last client's printed lines with an undisturbed run's, and
checked each `resumed` event against the `saved` and `failed` before it.

| Commit | Jobs | Result |
|---|---|---|
| 934fae5 | 11 | Ten finished with the right outputs, but four logs ended in zeros after a later power cut. One never started: its client's port was taken, so the nodes had the wrong address |
| 1397866 | 11 | All right. The log is synced at the end, and nodes leave the client's ports alone |
| 3d411f4 | 11 | All right |

A round between the first two was void, because the script gave the nodes a wrong port.

## Checking the rival too
Without a shared file system the rival leaves each machine a part of each file, so at first its answers went unchecked.
`bench/machines.py` now puts the parts together and checks both sides; all passed. Its first timings of reductions
were multiples of 2.5 ms: printed lines arrive every 0.1 s, and a batch was 40 calls. They were made again with 300.

On `rays`, where nearly every machine needs values from every other, Tessel leads up to 16 machines (0.74) and is behind at 32 and 64 (1.05 and 1.04). That was not looked into.

## A check that failed
The whole `skew` job with 64 tiles failed one of `check.py`'s tests against the rival on 6 processes: "convergence keeps pace" was 1.87, and its
limit is 1.5. It was not the faults, for an undisturbed run had the same bytes. All of the excess is in outer iteration 23. The same measure between other correct runs, over the first 26:

| | MPI, 1 process | MPI, 2 | MPI, 6 | Tessel, 8 tiles |
|---|---|---|---|---|
| MPI, 2 | 1.08 | | | |
| MPI, 6 | 1.27 | 1.28 | | |
| Tessel, 8 tiles | 1.28 | 1.27 | 1.08 | |
| Tessel, 64 tiles | 1.31 | 1.47 | **1.87** | **1.89** |

Most pairs differ most in that same iteration, and Tessel differs from itself as much as from the rival. So we take it for rounding, which 200 steps of
CG do not settle on this shape. The checker was left as it is, and may fail a correct run of `skew` now and then.
