# Where a slip was silent, do as NumPy does

**Problem.** People who tried Tessel from the manual got wrong numbers with exit status 0, from programs that the manual allowed.
The random tests could not see it, since the interpreter shares the checker. Each case below is now a test in `tests/language` or
`tests/diagnostics`, and `tests/oracle` compares random programs with NumPy itself.

## Division

Integer `/` rounded down, and two checks tried to catch a quotient that was then used as a fraction. They saw one expression at a time,
so `let c1 = 9 / 8`, the first coefficient of every staggered-grid code, was 1. Nine of nine natural spellings got through.

| Option | Why not |
|---|---|
| Follow a "rounded" mark through `let`s, calls and arrays | `print count(x > 0) / n` never meets a float, so nothing can be refused |
| Python's `//` | It starts a comment, in every program and editor |
| **`/` gives a float, and `div` rounds down** | Chosen. The opposite slip is loud: a float is never a subscript, key, bound or length |

`div` is an operator only after an operand on the same line, as `by` and `at` are, since it is also the divergence. To migrate, a
build of the checker logged each `/` whose operands were integers, and a script rewrote those: about 55 lines of Tessel files, and
30 in tests written in Python and C++. No generic function needed both meanings.

A constant that overflows is an error, also through `let`s. One that depends on a `param` wraps, as NumPy's does: refusing it would
make every integer `param` part of the compiled program. `10^-digits` is a float because of its minus sign; any other negative power of an
integer is an error while the program runs, as in NumPy. That check is left out where the exponent is evidently not negative.

## An array without subscripts

Inside a reduction it was read at the reduction's index whenever the ranks agreed, so `sum[d in -1..2](x@d)` read `x[d + d]`. Matching
names first would have changed `u - mean[Interior](u)` silently. So the meaning stays, but for two things:

- A shift by the very index that it would be added to is a window around the statement's index. Nobody means `x[2 * d]` by it.
- If a reduction uses an index that it names, and a plain array would also suit the index around it, that is an error.

One form remains: `let r = count[j in N](x[j] < x)` has no index around it, and is one number.

Region names in another order (`[X, Y] a = b`, with `b` over `[Y, X]`) are an error, also in arguments and results. Transposing by name would
have been friendlier, but would have changed what accepted programs compute.

## Stores to components

`v[i][k] = x` was "store `v[i]` with `k` replaced", and the last whole element won. We considered a store of a part in the IR, which every pass,
the scatter and the interpreter would have had to learn; and one masked pass for each `k`, which is quadratic for a trace held in a small array.
Instead the checker spreads the component over an array with a dimension more, does an ordinary store or scatter there, and packs it
back. That costs a pass over the array, only where indices may meet, and made `s[key].count += 1` legal for nothing.

## `reshape`

`let` of a reshape was a second, writable name, and `var` a copy. Now both copy, as they do for any array, and `reshape(a, R)[i] = ...` stores.
