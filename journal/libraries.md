# Libraries that were weighed by building with them

**The question.** The design named libraries that might replace code of our own. The rule: adopt one if it makes Tessel smaller at no loss. Each was built
into a trial and run in turn with our code, on one core of a busy AMD EPYC. **None of these trials was adopted**, but `asio::ssl` [was after all](one-supervisor.md#tls). The trials were built beside the tree,
against its headers and tests, so no commit holds them.

## `asio::ssl`, for the control connections
Asio already runs the event loop. The trial replaced `cluster/net/stream` and `connection` by `asio::ssl::stream` and `async_write`, behind the same
interface, and passed all 12 unit tests of `cluster/net`. Times are of the processor for both ends, over loopback: the range of four alternating runs.

| | Ours | `asio::ssl` |
|---|--:|--:|
| Lines | 373 | 200 |
| A 64-byte frame there and back | 20-23 us | 18-23 us |
| The same, 100 at a time | 14-17 us | 16-17 us |
| A 1 MB frame | 0.98-1.27 ms | 1.16-1.48 ms (1.08 to 1.26 times, pair by pair) |
| Memory for each end | 138 KB | 92 KB |
| Three frames are sent, and the connection is dropped at once | 3 arrive | **1 arrives** |

It is smaller, but not at no loss. An Asio stream has one write under way at a time, and starts the next only when the loop runs again. Ours hands each frame
to the kernel inside `send`, so what a process sends just before it exits, or before it blocks on a disk, has already left. With Asio every such place
would have to wait for `on_drained`, and the unit tests did not notice the difference. Large frames also cost more: Asio passes records through a pair of
memory buffers, one record to a system call. We first blamed two copies of our trial's own, but removing them gained nothing.

`comm/transport` has no TLS to replace: workers prove themselves with a keyed handshake ([strangers at the port](strangers-at-the-port.md)).

## Highway, for hand-written vector code
The design counted three sets of hand-written lanes. The products' intrinsics have [since gone](generated-sparse-kernels.md). What is left in the kernels is a transpose
of 8 x 8 words and a test of eight flags, in `base/kernel/generated.h`. The trial wrote those two with Highway 1.0.3. Three alternating runs agreed within 5%.

| | Ours | Highway |
|---|--:|--:|
| Lines | 58 | 22 (for 8-byte elements and vectors of four or more) |
| An ordered reduction through the transpose, AVX2 | 0.146 ns an element | 0.141 |
| The same, AVX-512 | 0.138 | 0.224 (it has no transpose, so this is the AVX2 code) |
| The test of flags | 0.078-0.085 | 0.077-0.090 |
| Compiling a small translation unit | 0.05-0.08 s | **0.8-1.0 s** |

Kernels are compiled on the user's machine whenever a program changes, so every unit would pay most of a second, and the 17,800 lines of headers would have to be
built into `tessel`. Under our `-march=haswell` it also quietly chooses SSSE3, since its AVX2 target wants AES too. Nor can its `Exp` replace `series.h`:
37 of 4,096 results differed between its SSSE3 and AVX2 targets, which would break the rule of bits. The Fourier transforms' lanes are GCC's portable vector types, and
need no library to run on ARM.

## FFTW and pocketfft
Both were built and timed when the transforms were written: see [Fourier transforms](fft.md). Their bits depend on the processor's sine, so ours stays, at up to 1.8 times
the best library's time.
