# A block's value, shifted under a mask, read a zero

**Showed.** `[i in Line where i != 2] { let t = a + 100; if i < 4 { b = t@1 } }` gave `b[1] = 0`, without a word.

**Cause.** A block's `let` or `var` lies in a hidden array, which `@` could read where the mask had kept anything from being stored.

**Fix.** `check_shift` refuses a value that was declared under a mask, or under an `if` or a loop that differs by index. Without one, every index has a value, and the shift stands.

**Cost.** Such programs are refused, with the cure: declare the array before the block.

**Test.** `tests/diagnostics/block_values.tsl`.
