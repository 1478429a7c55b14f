# Elementary functions with the same bits on every processor

*Partly overturned:* `exp`, `log`, `sin` and `cos` no longer come from SLEEF. See the last section.

**Problem.** A job may move between machines with different processors and must not change a bit.
glibc chooses `exp`, `sin` and the rest by processor (with or without fused multiply-add), and its
vector forms round differently from its scalar ones, so a loop's body and its tail would disagree.
SLEEF's "cinz" functions promise the same bits at every vector width.

**First version** (00de870): call SLEEF's scalar `purec` functions. Right, but one such call keeps
the whole loop around it from being vectorised.

**Kept:** declare the same functions with GCC's `simd` attribute, and point the vector ABI's names at
SLEEF's vector forms with assembler aliases (`src/base/kernel/elementary.h`). Generated code still just
calls `exp(x)`. Nanoseconds an element, one run each over 2^18 normal deviates, on a busy machine:

| | scalar | x86-64-v2 | v3 | v4 |
|---|---|---|---|---|
| `exp` f64 | 21.7 | 7.2 | 5.2 | 5.1 |
| `log` f64 | 25.9 | 13.0 | 9.3 | 5.5 |
| `sin` f32 | 26.8 | 5.1 | 3.6 | 2.8 |
| `power` f64 | 95.0 | 35.5 | 19.9 | 12.2 |

The worry was that a vector `sin` picks its range reduction from all its lanes, so that a neighbour's
value would change a result. It does not: all 27 functions, in both precisions and at all three
levels, matched the scalar bits on 2^20 inputs each (random bit patterns, wide and narrow deviates,
and special values, mixed within a vector). Only NaN payloads were not compared; no program can see them.

SLEEF's "finz" forms were not tried: they need fused multiply-add, which x86-64-v2 lacks.

## Loops that cannot be vectorised

**Problem.** A loop with a `while`, or a call under an `if`, stays scalar, and SLEEF's scalar forms without fused multiply-add are slow:
`kepler_orbits` took 2.8 times as long as its twin. They are also SSE code, and on a Xeon `synthetic_noise` took 22 times as long, most of
it put down to running SSE code while the upper halves of the vector registers were in use.

Nanoseconds an element for `f64`, best of five over 2^16 arguments, on an AMD EPYC at x86-64-v4:

| | SLEEF, scalar | SLEEF, vector | Now, scalar | Now, vector | glibc, scalar |
|---|--:|--:|--:|--:|--:|
| `exp` | 14.3 | 0.7 | 4.8 | 0.7 | 2.8 |
| `log` | 15.8 | 1.1 | 5.6 | 0.9 | |
| `sin` | 19.5 | 1.3 | 7.5 | 1.2 | 13.7 |
| `random_normal` | 46.6 | 6.0 | 16.9 | 3.1 | |
| `tanh` | 38.6 | 3.6 | 28.8 | 3.7 | |
| `power` | 69.9 | 5.1 | 45.9 | 5.1 | 8.7 |

- **The first four are now ours** (`series.h`): inline, without branches, and within 0.9 units in the last place over 1.5 million arguments, with
  one hash of their bits at all three levels, scalar and vector. We had expected a gain in vector loops too, and there is almost none; an `f32` sine,
  which works in `f64`, is even slower (0.8 against 0.6). An angle beyond 2^23 still goes to SLEEF. A branch around that call would stop the
  vectoriser, so it is always made, to a stub that returns at once if no lane needs it.
- **The others** call SLEEF's four-lane AVX form through a stub, with the argument in every lane. That is faster than its own scalar form, and an AVX kernel
  now calls no SSE code for them. This machine does not show the Xeon's penalty, so its removal is argued and not measured.

A scalar `power` is still five times slower than glibc's.
