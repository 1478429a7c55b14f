# The language's spelling, and a checker that keeps the tree small

*Later: [numpy-rules.md](numpy-rules.md) overturns integer `/` and tightens the rule for arrays without subscripts, and [tables.md](tables.md) lets any
function read arrays for each element.*

**Problem.** The design gave the language's meaning and a spelling that no parser had seen. Two back ends, the interpreter and
the compiler, must agree on all of it, and a user must never see the C++ compiler's errors. Every construct that reaches them is
written twice and can be wrong twice.

## What reaches the tree

The checker removes generics, blocks, masked regions, views, scatters that add, tuple arithmetic, default arguments and calls inside
expressions. What is left is 15 kinds of statement, and one way to store into an array. The price is that a generic function is
checked only for the ways in which it is used, like a C++ template. Bounds on generics would have given earlier errors, and
would have been the hardest part of the language for a scientist to learn. Instead, a mistake inside the library is reported at the
user's call, and a declaration that nothing uses is checked with made-up arguments where that is possible.

Mistakes are exceptions that abandon one statement, and a name whose declaration failed silences its users. An "error type" that flows
through expressions would find more mistakes in each statement, but every rule would have to allow for it.

The checker runs at every launch, so its time counts against the 0.3 s to the first statement. A process that only checks the main job
took 6.2 ms of user time, and 2.3 ms for an empty program, which still parses the library (means of 50, busy machine). No cache is needed.

## Spellings that were ambiguous

| The proposal | The trouble | What we did |
|---|---|---|
| `[north in Grid]` and `[c in Grid]` | One is an edge and one declares an index. Deciding by whether the name is already a tuple would turn `[c in Grid]` into an edge, silently, the day someone writes `let c = centre` | `direction north = ...` makes it an edge. If the name is any other tuple of integers, that is an error |
| An array without subscripts, in a reduction | In `[Rows] y = sum[Columns](A * w)`, `w: [Rows]` has the rank of both indices. Matching by name first breaks `u - mean[Interior](u)`; matching by rank first misreads `w` | Rank first, then names. If the two rules disagree and the reduction uses an outer index, ask for subscripts |
| `let r = count[j in N](x[j] < x)` | It was silently a scalar, with the bare `x` read at `j`; a NumPy user means each element's rank | An error, where a whole reduction gives one array a needless subscript and leaves another bare. The message spells out both meanings |
| A scan along a dimension | Nothing said which dimension | `scan sum[j](a)` runs along the statement's index `j`. Folds got the same form for free |
| `let d = a - b` in a block, then `sum[R](d * d)` | `d` is one element's value, so the sum is size(R) times its square | An error, unless the reduction names its indices |
| `[a, b]` | A region or a small array | The checker decides from the items; the parser does not care |
| Keywords | Reserving `state`, `input`, `at`, `of` or `index` would take good names from users | 21 words are reserved; the rest are told from names by the next token |

Integer `/` rounds down, because index arithmetic needs it and `//` starts a comment. But our users come from NumPy, where
`x^(1 / 2)` and `h = 1 / n` mean something else, and here they would be silently 1 and 0. So an integer quotient that becomes a float
unasked is an error. Of all the programs in the project when the rule came in, it stopped one line, where rounding was meant.
It sees only one expression: `let q = a / b` and then `q * x` gets through.

## Wrong guesses

- We thought a function either takes values, and runs for each element, or touches arrays, and runs once. Natural programs want both:
  `sum[k in 0..4](v[k])` in a function of values, and interpolation in a distributed table. Now a small reduction that reads no array
  becomes a loop, and a function of only `let`s and a `return` is written out where it is called, so the compiler still sees every read.
- `axpy(y, 2, y)` was an error, since the function would know `y` by two names. The first test that someone else wrote did exactly that.
  The plain argument is now copied.
- A solver's work arrays need the user's border, or a stencil operator reads outside them. Hence `border like(x)`, and a border on a parameter.

## The library's reductions

Nanoseconds an element, over 100,000 uniform values and 3,000 iterations in one process: three alternating runs of each, on a very busy machine.
A plain `sum` took 0.21-0.25.

| | Kept | The alternative |
|---|---|---|
| `moments` | Sums about the first element: 0.28-0.34 | Welford's update, with its division: 1.53-1.72 |
| `min_at` | Commutative, comparing indices on a tie: 0.46-0.53 | Non-commutative, keeping the first: 1.18-1.27 |
| `top_k(16)` | One `>=` first, and the tie inside it: 0.54-0.63 | One condition with the tie in it: 0.63-0.69 |

We expected `min_at`'s extra comparison to cost time. But being commutative lets it run in vector lanes, which is worth far more.
The pivot costs `moments` no accuracy where it matters: on 1e9 + N(0, 1) it agrees with NumPy's variance to 1e-11 (`tests/library`).

`histogram(64, 0, 1)` takes 3.0-3.4, against 1.1 for a reduction that is given the bin number, presumably because the binning then runs in the
vectorised sweep. That is an open miss.

## Fuzzing

`tests/fuzz/check_fuzz.cpp` does more than look for crashes: every program that the checker accepts is held to the tree's contract
(scopes, types, purity, who binds which index). Changing bytes mostly makes syntax errors, so its mutator also copies operands and lines.
Nesting, the checker's recursion and its total work are all bounded, since a few lines can ask for an exponential tree.

It ran for 2.6 CPU-hours under ASan and UBSan, about 650,000 inputs, and never found a tree that broke the contract. It found two faults,
both in declarations that use themselves, and both are now unit tests:

- `fn f(y: [f(4)] f64)` overflowed the sanitiser's stack before reaching the depth limit, since a call costs far more stack than other
  expressions. A call now counts as several levels.
- A reduction used twice in its own steps took exponential time, until the limit on work stopped it (1.8 s; over 25 s when sanitised).
  Checking now ends at the first `too-complex` (0.04 s).

The last 44 CPU-minutes came after both fixes, and were clean. That is short of an unbroken CPU-hour.
