# A read outside an array went unchecked

**Showed.** A read outside an array without a border gave whatever lay in memory, with status 0: under a constant condition, in a gather's later subscript, or in a recursive function.

**Cause.** Lowering checked a read in the kernel if its site was guarded. Code generation turned the runtime's check off if the read lay in any branch. Where they disagreed, nobody checked.

**Fix.** `lower_element` alone decides. It wraps the reads that it checks in `checked_in_kernel`, and the runtime checks all others.

**Cost.** None.

**Test.** `tests/compiler/test_reads.py`, `test_a_read_outside_is_an_error`.

**Found by** the independent review of 7604032.
