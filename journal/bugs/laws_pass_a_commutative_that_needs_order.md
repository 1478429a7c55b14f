# `check --laws` passed a `commutative` reduction that needs its elements in order

**Showed.** A minimum with its place, which breaks ties by index in `combine` but not in `accumulate`, kept its laws. Over a transposed sparse matrix it then gave another place than the interpreter.

**Cause.** Every trial accumulated elements by rising index. The runtime takes those of a `commutative` reduction as they are stored.

**Fix.** One more law in `front/interpret/laws.cpp`: accumulating shuffled elements gives the same result.

**Cost.** Such reductions are now reported. A `commutative` one takes a fifth more trials.

**Test.** `Laws.FindACommutativeThatBreaksTiesOnlyWhenItCombines`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
