# NaN spreads, and totals are 64 bits wide

**Problem.** `max_abs(r) < 1e-8` was true of a residual that was all NaN, three `i32` counts of 10^9 summed to a negative number, and
a keyed `f32` sum of 4e7 equal terms was 48% low. All three were documented, and all three were silent. People who come from NumPy expect otherwise.

**NaN.** `min` and `max` now cost a comparison and a select more. `top_k` and `bottom_k` both rank NaN first. NumPy's sort puts it last,
but then `bottom_k(1)` would disagree with `min_at`, and would hide a blow-up. `bin_of(nan, ...)` is -1, so that as a key it is an error and not a count in bin 0.

**Totals.** The options for `f32`:

| | Whole | By key | Scan | State |
|---|---|---|---|---|
| Pairwise, as NumPy | accurate | needs a stack for each key | no | log n words |
| Kahan | accurate | accurate | accurate | 8 bytes, 4 dependent additions |
| An `f64` total | accurate | accurate | accurate | 8 bytes, 1 addition |

The last needs nothing of the compiler but a type, `wide T`, so users' own reductions have it too. It was the only one built.
Widening integers would have doubled the main job's table of `i32` counts. But integers wrap, so a sum that is at once stored
in an `i32` has the same bits if it is added in 32, and lowering does that (`unify_integer_sums`).

**Solvers.** Inner products are wide, and the residual is kept in a power-of-two unit, which changes no bit of a well-scaled run. Checking the true
residual at the end was rejected: it costs a product, and would fail every `f32` solve at the default tolerance. Instead `x` itself must be finite and must not have underflowed.

**Elementary functions.** A sweep against NumPy's long doubles over every exponent found, besides `asinh` and `log1p`: `acosh`, `sinh` and `cosh` near overflow, and
complex `sqrt`, `exp`, `log`, `sin` and `cos`. One flaw is left: `exp` and `^` overflow within two millionths of the largest number.
