# Storage never changes meaning

This overturns the rules for "which arrays are sparse" in [sparse-queries.md](sparse-queries.md).

## The problem
A zero of a sparse array gave zero against a NaN, and an array was "sparse" by a page of rules: a third of a file, 65,536 elements, anything
assigned from such an array, for ever. So `median(weight * vs)` was 3.5 with 34 nonzeros of 100 and 0 with 33, and a loop of no trips changed an
answer printed before it. The rules needed two steps at run time, a copy in the interpreter, and a second compilation of `main`.

## What we chose
Only the written word `sparse` departs from IEEE. Everything else is the as-if rule, in four parts.

1. **Hazards** (`lower/hazards.h`). A pattern carries bools, such as "x[j] is not finite", that are tested before the zeros are skipped. If one
   holds, the statement visits every index: right for a small array, and an error with a cure for a vast one. This generalises the old test of
   divisors. Regrouping (`A * w * x`, the order of a join) has hazards too: a factor so large or small that a partial product could leave the range.
2. **Signs of zeros** (`lower/zero_signs.h`). A backward search finds the arrays whose -0 could reach the output. Only those pay for keeping it.
3. **Products look as they are fed** (`runtime/products.h`). Spreading a NaN needs an all-reduce before the result is used, which would double the
   main job's rounds. So a large product in a loop does that only in the first iteration, where bad data shows, and from then on if it found any.
   A NaN that first appears later rides in the next round as an error.
4. **Storage is a pass** (`lower/storage.h`), told the files' formats by the launcher. So `main` is compiled once.

## Options not taken
- *A fill value.* It gives `-A` and `A + 1`, but not `A * w[i]`, whose zeros' signs vary by row; and every pattern and kernel assumes zero.
- *Always keeping signs.* `A * w[i]` with one negative weight would make any vast matrix an error, though nearly all are only summed.
- *Trapping an underflow of `w * u`.* A solver that starts from a point source has subnormals far from it, and there the term as written underflows
  too. It matters only if the matrix has an entry above 2^52, which the operator knows.

## Costs, and wrong guesses
- Bits may now depend on an input's format, since a sum over a dense file's array visits its zeros. A plain product's do not.
- A factor that follows the result's index, as in `sum[j](A[i, j] * x[j] / d[i])`, is no longer applied to the total.
- I guessed that a search blind to fields would do. It made `variance` of a scaled matrix dense, through the pivot that its result never uses.
