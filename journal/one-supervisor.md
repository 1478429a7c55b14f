# One supervisor of workers, and Asio's TLS

## The problem
A run on one machine and a node each watched their workers in their own way: two sets of messages, two ways to word a crash, two ways to let rank 0 print its last lines before an error,
and two ways to find a frozen worker. Beside that, 373 lines drove OpenSSL and buffered its bytes by hand, on a loop that Asio already ran.

## Frozen workers
| | Sees | Costs |
|---|---|---|
| A thread in each worker that counts, and a node that watches the count | Any stop of the whole process, also by a debugger | A thread a worker, and memory to share. A worker that the host starves for 5 s is taken for frozen |
| **The state in `/proc`** | A stop by a signal | One small read a worker a second |

Neither sees a worker that hangs in a call. The second needs nothing from the worker and cannot be fooled by load, so both kinds of run now use it. A worker that is held by a debugger holds the job.
We also thought of running a local job as a node with no network. It would have brought the board, the job's keys and a listening port to every small run, so only the supervisor is shared.

## TLS
Both were built; the commit before "Let Asio do TLS and buffering for control connections" has the old one. `asio::ssl` removed 190 lines and a layer.
It writes one TLS record at a time, where the old code gathered 256 KB. The unit test that echoes 30 MB and 3,000 small frames took 427, 394 and 365 ms, in turn with 318, 339 and 387 ms, on a busy host.
Only outputs that are streamed to the submitter are that large, and those wait for its disk.
A job also had a certificate authority, from the days of etcd, which signed one certificate that all members shared. That one now signs itself.

[A separate trial](libraries.md) rejected it, because a second frame leaves only when the loop runs again. So we read each place that sends and then ends. A node already waits until its
frames are out. A keeper's last answer and the submitter's report of a full disk are each the only frame under way. And the protocol must bear the loss of any frame, since its sender may be killed.
