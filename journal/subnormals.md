# Flushing subnormals

**The problem.** Ahead of a wave or a diffusing pulse lies a band of subnormal numbers, and Intel's processors take a microcode assist for each
operation on one. On a Xeon, `spreading_pulse` took 3.9 times as long as its twin, which sets the processor's flush bits as wave codes do. Our own wave
example hid the band under a background of 1e-15 (wave.md), a trick that no user should need.

**Options.**
- *Flush always.* Fastest for everyone, but `x != y` would no longer imply `x - y != 0`, and Tessel would stop agreeing with NumPy. Refused.
- *Flush in some statements.* Fusion moves work between statements, and the runtime combines states for all of them, so the mode would have to follow
  each operation. Setting the control register also stalls the pipeline. Refused without being built.
- *One mode for the whole job.* Chosen: `flush subnormals`, or `--flush-subnormals` for a program that one may not edit. It lies in the plan, so it
  is part of the job's identity with no further code.

**What it takes to keep the rule of bits.** Setting FTZ and DAZ in each thread is not enough.
- The C++ compiler drops `x * 1`, which under DAZ would have flushed a subnormal `x`; the interpreter does not drop it. So no value may be subnormal to
  begin with. Literals, parameters and files' elements are flushed on the way in, by their bits.
- The C++ compiler folds `1e-300 * 1e-10` with its own IEEE arithmetic. Kernels in this mode are built with `-frounding-math`, under which it folds
  only exact operations. That flag made every loop with `sqrt` scalar, five times slower, until `arithmetic.h` declared the function `const`.
- It still folds *exact* subnormal results, such as `0.5^1060`, and the checker folds numbers too. So the checker flushes every literal that it makes, and each operation
  of `base/kernel/scalar.h` flushes a result that `__builtin_constant_p` says was folded.

**What is left.** GCC settles that question before it unrolls loops. Long integer powers are hidden from it, but a user's own loop of at most 16 trips, on
constants alone, could still fold to an exact subnormal. Hiding every literal would close that, but `x / 2` would then be a true division in every stencil. ARM detects a tiny result before rounding and x86 after, so the two
could differ on a result that rounds up to the least normal number; only x86 was tested.

`bench/everyday/versus.py` passes the option for the three programs whose twins flush, since those programs may not be respelt, and
`--keep-subnormals` shows what they cost without it.
