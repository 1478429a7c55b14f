# A user's tracer builds the operator

**Problem.** A real inversion traces its rays again in each outer iteration, in Fortran that nobody will rewrite. `extern fn` took only
scalars, so the operator had to come through files, and the outer loop lay outside the promises.

## How a row of unknown length gets out

| Option | |
|---|---|
| `inout` small arrays of a fixed length, then a scatter over `[Rays, 0..most]` | Works today. But the user must guess `most`, memory follows the longest ray, and a bad index is found far from the function that gave it |
| Call twice, first to count | Doubles the tracing, which is 86% of the example's time |
| A new kind of task in sweeps, with a buffer for each tile | Every pass, the loop IR and the runtime would have to learn it, and a block that is run again after a failed check would add its entries twice |
| **The call gives the address of its row** | Chosen. The sweep stores an ordinary integer for each index, and one new step, `Assemble`, collects and frees the rows |

Only the first was tried; the others were judged on paper. The addresses never leave their worker or reach a checkpoint, because no
iteration ends between the two steps, and lowering makes that sweep itself, so that no sparse query can move it.

The function is told how much room it has and returns how much it needs, as `snprintf` does. A thread remembers the longest row, so a
second call is rare. That memory differs between runs, but a pure function's row does not depend on it.

Rows are assembled in an array of their own, and copied to the target by an ordinary statement. So masks, `+=`, other types and all three
kinds of storage need no code. The price is one more copy of the entries.

An array argument is a [table](tables.md) without gaps. It is copied even where one tile holds it all, since that tile's rows may have ghosts.

## Naming the function that crashed

A signal handler cannot be trusted after a stack overflow or a corrupt heap, and is not run for Fortran's `stop`, which exits with 0. So each
call notes its number in memory that the worker shares with its parent, at the cost of two stores, and the parent reads it after the death. A worker that
was killed from outside blames nobody. With threads, a crash of Tessel's own could be blamed on a function that another thread was in.

`tests/faults/test_tracing.py` kills a worker, and a machine, from inside the sixth tracing of the Fortran example, and compares the bytes.
