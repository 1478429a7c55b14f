# Closures, arrays in tuples, and many right-hand sides

## The problem
A tomography as first written was refused: it nested two functions and gave LSQR a pair of arrays. The stacked system
[W A; λ L] x = [W d; 0] was 7 lines, and had to become 29, with weights in globals and a scatter into one long vector.
The aim was to resolve both in the checker, so that the checked tree, the interpreter and the compiler stay as they are. They did.

## Closures: lambda lifting
What a function captures becomes hidden parameters (`captures.h`). Three things were not obvious.
- The parameters must be known before the body is checked, since a call in it may be recursive. So free names come from the text (`free_names`), and so does
  whether one is stored to. Taking every name that is mentioned is not enough: `fn(x) = 2 * x` beside an `inout x` would be refused as an alias.
- Two functions that capture one variable must share one hidden parameter, or one's stores are lost when the other's copy goes back.
- A captured array keeps its dimensions' names and value numbers. Otherwise `[Rays, Grid] B = A * w` would mean something else inside a nested function.

A parameter without a type needs no new rule: `specialise` rewrites the declaration into a generic one.

## Groups
| Design | Outcome |
|---|---|
| An entity for "array formula by field", which every operator and builtin maps over | Not built. Builtins, shifts and conditionals take syntax, so each would need a second rule |
| Throw when a group is met, roll back, and check for each field | Not built. Each level of calls would check its callees twice |
| Check as usual, let a group stand for its first field, and repeat for the others if one was met | Chosen. A program without groups is checked once, as before |

Calls in such a formula are remembered from the first turn, so they are made once. The stores of all turns are put last, and one whose value reads an earlier
target is computed ahead. A whole reduction is one fold for each field that gives its state, and the reduction's own `combine` and `finalize` as plain functions; so users'
reductions work too. No solver changed to take a record.

A function of the tree gives one array, so the caller makes a result's arrays and passes them. That needs their regions as formulas of the parameters. The same
formulas let `(w * d, 0)` find the region of its zeros, through the default in `lsqr<R = region_of(apply(x)), ...>`.

`(a, b)` already meant one array of pairs. The first rule made it a group wherever the regions had different names. That would have changed
`sum((x, w))`, for a generic `x` and a global `w`, from a pair to one number without a word. Now names decide only where the tuple is a whole argument or value.

The tomography at 128², 3,880 rays, on 3 processes, for one iteration of LSQR (`explain`, and rounds counted by `--profile`):

| | Passes | Rounds | Other messages |
|---|---|---|---|
| Stacked by hand | 12 | 4 | A scatter, and a fetch |
| A pair of arrays | 8 | 3 | |

Two rounds would do. The others come from the rare branch of `safe_norm`, whose last round the compiler puts outside its `if`.

The interpreter shares the checker's mistakes, so the random programs compare each closure and group with a twin that is written without it
(`tests/random/twins.py`). Of the first 150, three failed, all on `(a, b) = t` over regions with one name in different places.

## Many right-hand sides
The sides are a dimension, not small-array elements. Twenty products each way, with 20,000 rays on 128², 3 processes of a busy machine:

| | Seconds |
|---|---|
| One vector | 0.089 |
| `[Grid] f64[16]` | 0.62 |
| `[Grid, Sides] f64` | 0.37 |

`lsqr` on such arrays already means one large system, so the solvers have names of their own. One source for both was considered and not built: every `if` on a
scalar becomes a mask, which one side would pay for. They share the tests and the scalar recurrences, and the solvers for one side kept their bits.

The median iteration of LSQR on the same machine, one run each:

| | One side | 16 sides | Each, of one alone |
|---|---|---|---|
| 20,000 rays, 128² | about 0.8 ms | 6.8 ms | about 0.5 |
| 100,000 rays, 256² | 9.1 ms | 60 ms | 0.41 |

The aim was a third. Nine tenths of the time is on the products' lines: they take the sides in batches, and copy each batch in and out.

## A pair that had two meanings
Release 0.1.0 read `(a, b)` as one array of pairs. Our first version read it as two arrays whenever their regions were declared apart. If those turned out equal, `sum` of it silently gave one number where it had given two.
Such a use is now an error that asks for the type. It comes at run time, and only if the regions are equal. It also refuses a few uses on which both readings agree, such as `sum[R](p)`.
