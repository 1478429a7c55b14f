# A reduction in a product's subscript crashed the compiler

**Showed.** `[i in Rows] y = sum[j in Columns](A[(i + max(lag)) % n, j] * x[j])`, with `A` stored sparsely, ended in an internal error, status 70.

**Cause.** `ir::same` said that an expression with a reduction in it differs even from its own copy. So the product did not find its matrix's element in its own term.

**Fix.** `same` compares reductions, part by part.

**Cost.** None.

**Test.** `tests/language/sparse/row_chosen_by_a_reduction.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
