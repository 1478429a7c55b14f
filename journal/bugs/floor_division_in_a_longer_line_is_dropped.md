# Python's `//` was still dropped in a longer line

**Showed.** `param half = n // 2, other = 3`, `print n // 2, "half"`, `n // -2`, `n // sum[R](x)` and `n // 2  # half` all silently left `n` whole.

**Cause.** A comment counted as a divisor only if it had no text in quotes, no new name, and no leading minus.

**Fix.** `reads_as_divisor` in `front/syntax/lexer.cpp` allows these where code would have them.

**Cost.** A comment such as `// -1` after a formula needs two spaces before it, as `// 1` does.

**Test.** `tests/diagnostics/floor_division_in_a_longer_line.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
