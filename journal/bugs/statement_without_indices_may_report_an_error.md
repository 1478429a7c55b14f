# A statement that had no index reported an error of its mask

**Showed.** `[i in R, k in 0..0 where x[i + 1] > 0] Y = max[j in R](D[i, j])` reported a read outside `x`, and with `4 div x[i] > 0` a division by zero. The interpreter evaluates nothing.

**Cause.** What does not follow `k` is computed by a sweep without it, under the statement's mask. That `k` has no values was the last condition of that sweep (`has_results_` in `lower/reductions.cpp`), and the runtime checked the mask's reads before it.

**Fix.** It is the first condition, and the mask's reads are checked in the kernel, as any under a guard are (`with_reads_checked`). There is no branch, so neighbouring reductions still share their round.

**Cost.** In such a reduction, a comparison for each of the mask's reads that might be outside its array.

**Test.** `tests/compiler/test_guards.py`: `test_nor_does_any_statement_without_indices_fail` and `test_with_indices_it_does`.

**Found by** attacking [an earlier fix](mask_of_rows_is_read_in_an_empty_region.md).
