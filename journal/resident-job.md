# Calling in: the resident job

**Problem.** An inversion's outer loop and ray tracer stay in Python or Fortran. Each `tessel.run` saved, read and planned the operator again, which cost 0.58 s
at 26 million nonzeros on 8 cores, and a Fortran user wrote `.npy` headers by hand. The target was 20 ms beyond the iterations.

## What runs a call
| Option | What it needs |
|---|---|
| A plan with several entry points, and an executor that can be entered again | Liveness, layouts and every pass must learn that any function may run next, in any order. `plan::Call` exists only for recursion, and its procedures are compiled without their callers' knowledge |
| Cache the operator's plan on disk between runs | Still starts workers and reads 317 MB, so 20 ms is out of reach; and no array lasts |
| Workers as threads of the caller | Its BLAS, MPI, signals and forks become ours, and a crash in a kernel takes the user's process with it |
| **A generated program that imports the user's and loops** (chosen) | Nothing in the checker, the passes or the executor. A loop already means "any of these may run next", and an operator's plan already lasts while its array is unchanged |

Only the last was built, since the others are larger or cannot meet the target. It is Tessel text, so the checker's own rules decide what can be called, and a
function that fails them is left out with the checker's message. The price is that every callable function of the file is compiled, used or not.

A first sketch added a statement, `serve f, g`. It was dropped: the program would no longer run under `tessel run`, and there would be one more thing to learn.

## How arrays travel
Arguments are `.npy` images in one `memfd`, so the file reader's conversions, shape rules and messages apply unchanged, and each worker reads only its part. Results go in
another, which every worker keeps mapped and copies its tiles into; the path for files (a draft, an exchange, a rename) would buy nothing here. That is two copies each way.
Reading the caller's memory in place would save one, but `process_vm_readv` from a child is forbidden on many systems, and the copies are a small part of 5 ms.

`bench/resident.py` on `rays` (26.3 million nonzeros), 3 processes of a busy machine, medians and ranges of five alternating calls, with equal bits:

| | No iterations | 50 iterations of LSQR |
|---|---|---|
| Resident job, second call or later, workers asleep | 4.9 ms (1.9-6.2) | 1,017 ms (824-1,296) |
| `tessel.run` | 1,616 ms (1,127-3,175) | 2,663 ms (2,275-3,114) |

Replacing A took 920 ms, nearly all of it planning.

## Failures
We wanted any error to leave the job usable, by jumping back to the top of the loop. But the passes move stores across statements and leave rounds in flight, so after an
error the arrays are in no state that the program could have had, and the next call would be wrong in silence. So an argument that does not fit is left unread, and the
generated loop itself skips the call; anything else ends the job. Nothing is saved, since the state that matters is the caller's.

The library is C and links only the C library, because Python and Fortran codes bring their own `libstdc++`, HDF5 and MPI. It never handles a signal: Python polls, so that
Ctrl-C arrives as usual. The server watches its parent's id, not the socket, which a forked child of Python would hold open; `PR_SET_PDEATHSIG` would fire when the calling *thread* ends.

**A wrong guess.** The Fortran module first declared two C functions by one abstract interface. With gfortran 12 every such call failed with no message; written out, they work.
