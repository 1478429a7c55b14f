# A copy of the matrix that holds its weights

**The problem.** Weighted least squares is written `sum[i](A[i, c] * w[i] * u[i])`. That rounds `A * w` first, and [may not be regrouped](bugs/regrouped_product_underflows_unseen.md).
So both factors travel, and each nonzero picks 16 bytes from a list twice as large. On `skew`, 32 tiles on one busy core, that kernel took 20.7 ms where the example's takes 10.7, and the fetch's copying 10.8.
It was the one difference from the example that no bit stood in the way of.

| Option | |
|---|---|
| Keep `w` in the slots | Spares the fetch, but not the kernel |
| Unpack pairs in vectors | Has about the instructions of the plain kernel, but the list still outgrows the second cache. Not built |
| Hoist `A * w` in the compiler | Cannot know whether the memory is there, or where the nonzeros lie |
| **The runtime multiplies a copy of the values by `w`, once that has been steady** | The same bits, so it may decide by anything |

## The design
The compiler only names the array and adds the plain kernels, which the forward product usually has already. `runtime/weighting.cpp` watches the array's version.
The copy is a second operator that shares the first one's indices and plans, with a product of its own. So switching is what happens when any matrix changes, and needed no new case.

It is made only if all this holds:
- The nonzeros lie with the results, and a tile has 4,096 slots or more. Otherwise the pair is in a register or in cache. So `rays` keeps its one reading of A.
- `w` has lasted 24 products; or one, if its last version lasted twice that.
- Every worker has 8 bytes a nonzero to spare, by the rule that saves use. That takes one round for each copy. Members of an `each` make none.
- No product has met a NaN, since the copy's product inspects only `u`.

## What it gains
Milliseconds an iteration of the textbook form on `skew`: 400 iterations on 32 Zen 3 hyperthreads, without checkpoints, in turn. All gave the same `history`, to the bit.

| | Two rounds on one host, the first disturbed | Three on another |
|---|---|---|
| MPI | 4.95, 4.05 | 5.3, 4.6, 4.2 |
| Before | 4.8, 4.5 | 5.4, 5.6, 4.6 |
| With the copy | 5.4, 4.3 | 5.9, 5.0, 4.45 |
| The same build, without it | 5.35, 5.1 | |

**The gain is within the noise;** the two quietest pairs give 0.96 and 0.97. A round that was wholly disturbed is left out. By `perf` the transposed product now takes 0.7 ms beside the other's 0.6, and waiting takes 1.7 of 4.9.
The textbook's three passes each end in a wait, and a layout that balances their sum balances none of them.

## The textbook form on `grid`
It moves 79 bytes a cell with its three readings of the matrix, for the rival's 50, and runs at the speed of memory. These were counted and not built:

| | Bytes |
|---|---|
| Leave `p` unstored until the last pass of every second trip, so that `m` can take two steps at once | 75 |
| Keep two copies of `p`, written past the cache, for the same end | 75 |
| Store `p` only in the last pass, and compute it for the first product only under the nonzeros. They touch 14% of the cells, but 41% of the cache lines and 54% of their pairs | 70 to 72 |

The last also needs the search for NaNs moved to another pass, and loses where nonzeros are many. It is the only one that could reach 0.95. [A model](the-textbooks-three-passes.md) has since shown that it does not.

## For the next owner
The first factor must be an array as it stands. `A * u * w`, with the steady factor last, cannot be helped without changing bits.
