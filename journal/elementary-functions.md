# Elementary functions with the same bits on every processor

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
