# A block's `let` hid a second reading, or a transpose

**Showed.** `[Near] { let r = count[j in Line](x[j] < x); y = r }` gave zeros without a word, though it is refused as one statement. So `[1..3, 1..3] { let t = b; a = t }` and `[1..3, 1..3 where b > 0] a = 1` passed with `a` over `[X, Y]` and `b` over `[Y, X]`.

**Cause.** Each statement of a block was judged alone, and a `let` or an `if` has no target to say what the index runs over.

**Fix.** A reduction whose statement has used the index for nothing is judged again at the block's end, by all of the block's uses (`require_one_reading_in_block`). Arrays read by position are also held to those of the masks and of earlier declarations.

**Cost.** Such blocks are newly refused, with the subscripts to write.

**Test.** `tests/diagnostics/second_readings_in_a_block.tsl` and `tests/diagnostics/transposed_in_a_block.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
