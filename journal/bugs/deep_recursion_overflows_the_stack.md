# Deep recursion overflowed the stack

**Showed.** A function with a 160 KB small array, 9,000 calls deep, killed a worker with SIGSEGV.

**Cause.** Calls were counted, but not their bytes. The interpreter had the same gap for long formulas.

**Fix.** Both measure the stack at each recursive call, and stop with an error of the program at 900 MB. The manual states that limit. The stack is 16 GiB of address space, unless that is rationed, so that one call with values of a gigabyte fits beyond the limit.

**Cost.** A subtraction and two multiplications in each recursive call.

**Test.** `tests/language/errors/recursion_with_large_variables.tsl`.

**Found by** the independent review of 7604032.
