# A `while` under an empty mask never ended

**Showed.** `[Line where a > 100] { while max(b) < 3 { b += 1 } }` ran for ever if no element was over 100. So did such a loop under an `if` that no index takes, over an empty region, or with a vast range beside its condition.

**Cause.** A loop whose condition is one value ran whatever the mask, while its stores obeyed it.

**Fix.** Under a mask, a loop with a condition or without a range stands under a test that the mask holds somewhere, as a `print` does.
Without a mask the test is that the region has indices, unless the loop calls, reads or has prefixes of its own, which happen anyway.

**Cost.** One round before such a loop.

**Test.** `tests/language/prefixes/loop_that_no_index_enters.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
