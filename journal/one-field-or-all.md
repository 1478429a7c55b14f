# One field, or all

## The problem
A generic function over `[R]` takes a record as one long vector, which the solvers need. But its author thinks of one array, and expects the same for each field.
0.3.0 chose between those readings in many places. It followed an index through calls, closures and variables, compared two records' regions by the ancestry of their names, and checked some calls twice to see which result was smaller.
Records caused all 12 language finds of the last search, and most fixes added a case. Two wrong answers were still known:

- `[i in R, j in S] y = x - mean[k in R](x[k, j])` took off the mean of both components of a gather. Along the rows it kept them apart.
- `sum[i in R]((cell(i), e(i)))` was wrong where `cell` read a named record and `e` the generic one.

## Options
| Design | Outcome |
|---|---|
| Give the column's mean to each field | Not built. The solvers for many sides use the same text for a total, and a user's copy of them would change silently |
| Call a generic function once for each field | Not built. No solver could be written |
| Refuse only a reduction that uses an index of the statement | Not enough: `[j in S] means = mean[k in R](x[k, j])` on a line of its own mixes the fields too, and so does a loop over `j` |
| Refuse every total in a user's generic code | Not built. It ends users' own solvers, and `let` already says "one number" |
| **Refuse wherever work at one field meets all the fields** | Chosen: `field_indices.h` |

The rule has three faces, and one message, which shows the call for each field (`demean(g.z)` and `demean(g.n)`):

1. A total may not stand in a generic formula that goes by field. `let` names it first, as `size(R)` always needed.
2. A total takes every dimension. A reduction that uses an index of one field stays within that field if it runs over that field's region, and is otherwise refused.
3. A function that is called at one field cannot use a whole record.

In generic code a tuple of numbers without names is no longer shared out by an operator, since for one array `x * (1, 2)` is an array of pairs.

`src/front/check` lost 876 lines and gained 280. Gone are `field_regions`, the ties of variables and their certainty, the trial calls, the tracking of what each name "takes" of a field, and the four local refusals of the last round.

## What it costs
- `[i in R] y = f(x, i)` on a record was documented and right, and is now refused. It was the source of nearly all the deleted code. None of the manual's 48 listings, the examples or the solvers uses it.
- `x / norm(x)` in a user's generic function needs a `let`, if it is given a record.
- The library is exempt from the first two faces. `side_norms` and GMRES's `dot[c in R](basis[k, c], v[c])` are totals along some dimensions, and copying each column first would cost a pass and a round for each. A user who writes such a solver for records must make that copy.
- **A named total still covers all the fields.** `let centre = mean(x)` and `x - centre` is accepted, and is not the function of each field. So is a total that is stored to a plain array (also under a mask, or by a scatter), passed to a call that stands alone, or made a default. The manual says so.
  A parameter without a type takes a record as a record, so `fn(v) = v - mean(v)` has a total too, unless a user's generic function passed it on.

## The tests
`tests/random/generic_programs.py` draws a generic function, and compares it on a record with the same function on each field. One term in five has two readings on purpose. It draws no named total.

| From seed 1000 | Seeds | Equal | Differ | Refused |
|---|--:|--:|--:|--:|
| 0.3.0 | 1,000 | 75% | 165 | 9% |
| Now | 5,000 | 65% | 0 | 35% |

Many of the 165 were totals as the old manual defined them, and so surprises, not bugs. The other kinds with records gave no difference in 700 seeds each.

`tests/language/test_second_records.py`, which the files in `bugs/` name, became `test_one_field_or_all.py`. Its cases, and those of `test_records.py`, that pinned what a call with an index means are now tests of the refusal, one for each form.
The generator `field_indices` drew only such calls and totals, and `generics` replaces it. `second_record` and `number_fields` now write their formulas out.

## Wrong guesses
- I first asked whether a reduction *names* an index of the field. In `[p in region_of(x)] y = sum[k in R](x[k, p.1])` it names `p` and uses only the shared part, so the meaning changed silently. It must really read that index.
- Refusing every unnamed tuple in generic code broke `b - apply(x)` for stacked systems, where `(v, 2 * v)` is one array of pairs. Tuples of arrays are still shared out.
- An independent search of 889 probes found two ways past the first face, now closed: a first value (`var w: [R] f64 = mean(x)`), and a function without a name that has captured `x`.
- I meant to offer a slice as the way to a column's total. A slice is a small array, so that fails for a generic region.

## Two fixes in the library
**`lsqr` with a singular preconditioner** said that it had converged on 2 x = 1, since its test sees only P A' r. Once that test is passed, the true |A' r| is now compared with √tolerance |A| |r|, and a miss is `Stop.breakdown`.
The tolerance itself would be too strict, by P's condition number. With damping the problem is one in y, so nothing is checked. Without a preconditioner the cost is one norm for each leg.

I first took |A| from one product. Of 120 random problems, with columns scaled over many decades and tolerances from 1e-2 to 1e-10:

| Called a breakdown | Column scaling | P = 3 | A 1-2-1 smoother |
|---|--:|--:|--:|
| With \|A\| from one product | 0 | 10 | 7 |
| From up to 8 steps of the power method | 0 | 0 | 4 |

Those four have a tolerance of 0.01 and a true |A' r| above a tenth of |A| |r|, so by the manual they have not converged. It would be better to go on iterating there; that is not built.

**What `watch` gets under damping** does drift: |y| comes from a recurrence that assumes orthogonal directions. On diagonal problems with condition numbers up to 1e8 it was up to 0.5% off in mid-run; the 2.5% that was reported is credible.
SciPy's `r1norm` was 3% to 14% off on three such problems. The outcome's `residual` is measured, and right. Measuring |y| would cost each watched iteration three to six more dot products, so the manual states the drift instead.

**`histogram` and `bin_of`** widened an `f32` and compared it with 64-bit edges. NumPy rounds the edges to the data's type, and now so do they.
