# Strangers at a worker's port

**Problem.** The manual said that a message without the epoch's secret could not change an answer. It could. The secret was a UCX tag, and
UCX's TCP transport obeys a "put" request below tag matching: 41 bytes from anyone were copied to whatever address they named. A good
address changed an element and the job exited with 0; a bad one crashed the worker. Our test sent only noise, which never got past UCX's
magic number. The probe made before the project began had seen the abort, and we took it for a lost worker at worst.

## Options

| Option | Verdict |
|---|---|
| Turn UCX's put off (`UCX_TCP_PUT_ENABLE=n`) | Not tried. At best it closes one request; UCX would still parse a stranger's other frames, and its magic number plus noise was already known to abort it |
| TLS, as on control connections | Not tried. It would also stop someone on the path, but it encrypts every byte of every halo, and costs public-key work for each pair of workers at each recovery |
| **Our own sockets, opened by a challenge** | Chosen (5b40b9d). UCX stays for RDMA, and is never given its TCP transport |

The challenge is three greetings of 56 bytes (`transport/handshake.h`), keyed by the job's private key and the epoch. The old secret came
from a token that travels in the clear with each checkpoint.

*The plain design would have starved colleagues.* If the listener speaks first, a caller proves nothing until it next polls, and it may be in a long
kernel. Strangers who stall would push it out of any bounded list of unproved connections. So the caller's first bytes carry a proof, which
admits nothing but wins it a place of its own, and `TCP_DEFER_ACCEPT` keeps it in the kernel until those bytes are there. 64 unproved connections are
kept. What strangers do never counts as progress, so a flood cannot hold a worker in its polling loop.

## Cost
Time of the main job's iterations over that with UCX: 4 processes on 4 cores of a busy host, no checkpoints, medians of 3 alternating pairs of
15 to 1,500 iterations, with the same history bit for bit. Single pairs differ by 20%.

| Simulated machines | `latency` | `grid` | `rays` | `skew` |
|---|---|---|---|---|
| 2 | 1.02 | 0.98 | 0.81 | 1.00 |
| 4 | 1.01 | 0.98 | 0.86 | 0.95 |

So it costs nothing that we can measure. `rays` has long messages, which are now read straight into their buffers, with no rendezvous. A worker is 2 to 5 MB smaller.
Connecting no longer blocks, so the node's special case for a worker stuck in `connect` went too.

## What is not covered
Someone on the path, who can take over a connection after its challenge; and RDMA, where UCX still parses packets before any check of ours.
That code is tested only over UCX's shared memory. `tests/launch/test_security.py` sends the put request to every port: c15c021 dies of SIGSEGV.
