# The interpreter and compiled code disagreed on three errors

**Showed.** `+=` outside an empty array, and a failure in a masked line of a scan, were errors only when compiled. So was a failure in a reduction
whose statement has no indices.

**Cause.** The interpreter computed a reduction only when a result was wanted. Compiled code computed one along dimensions even if the statement was
empty along another.

**Fix.** The interpreter makes the passes of scans and reductions by key before the statement. Compiled code masks a reduction by whether the
dimensions that it does not use have any index. The excuse for empty axes has left `tests/random/compare.py`.

**Cost.** A mask that is one value on such reductions. `no_keys.tsl` now runs in the interpreter too.

**Test.** `tests/language/errors/adding_to_an_empty_array.tsl`, `tests/language/errors/masked_line_of_a_scan.tsl`,
`tests/language/reductions/in_a_statement_over_nothing.tsl`.

**Found by** the independent review of 7604032.
