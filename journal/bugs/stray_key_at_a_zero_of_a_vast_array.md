# No longer promised: a rare stray key at a zero of a vast array may go unreported

**Showed.** Over more than 2^30 indices, a sum whose key follows them all gave no error if the key was outside only at zeros. Its results are right. The same goes for a condition that fails.

**Cause.** No quick test can serve every formula. A key may be `if f(i, j) then 9 else 0` for any function `f` of the indices' 40 to 120 bits, such as "these bits satisfy my circuit" or "this is the preimage of my hash". To say whether it ever strays is then to solve SAT or to invert the hash, and nothing much better than trying every index is known for either. That was tried, and right programs never ended: `keyed_sum_of_a_vast_array_never_ends`. To refuse what cannot be proved would refuse right programs too.

**Fix.** The search (`lower/strays.cpp`) is exact wherever one of these serves:
- the bounds of the numbers rule the error out;
- the formula follows only some of the indices, with at most 2^30 values between them, or can be counted in runs;
- it has one value at all the zeros of the sparse arrays that it reads, as `per K[i, j]` has;
- interval arithmetic, on the indices and on arrays that follow some of them, leaves each tile some 100,000 blocks or fewer, which are then visited. That finds `i * j == 999983 * 999979`, and `p[i] == j`.

Otherwise 65,536 fixed, scattered indices are tried, unless the formula has a reduction. That finds nearly any error that shows at one index in 10,000.

**Cost.** Where it gets as far as the last two, up to about a second for each tile; usually a tenth of that. In a loop, [later trips search less](search_for_strays_takes_a_second_on_every_trip.md). Such a statement compiles more slowly.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_a_key_outside_at_one_zero_of_a_vast_array_is_an_error` passes, and `test_so_is_one_that_only_a_visit_can_find` is expected to fail.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.

**Since then** errors at skipped zeros are no longer promised, and the search and its tests have gone: see [guards.md](../guards.md).
