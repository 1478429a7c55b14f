# Sparse statements as lists of entries

## The problem
Only `sum(A * x)` was sparse. Any other statement gave its sweep a dense copy of the operator, so `B = A * w[i]`, a row's
largest entry or a field of 20 billion mostly-zero cells was refused for lack of memory.

## Options
Only the second was built; the first was judged by what it would have needed.

1. **Generate sparse loops**, as TACO does: a merge loop for each statement and each combination of formats. It is the fastest,
   but formats are chosen at run time, and it needs a second, distributed version of every sink: stores, whole reductions and keyed ones.
2. **List, then rewrite.** The compiler derives a pattern from what the expression does with a zero (`lower/patterns.cpp`). One
   runtime step lists the pattern's indices as ordinary arrays of rank 1 (`sparse/patterns.cpp`: select, join, unite). The statement is
   then lowered again over that list, where other operands become gathers, stores become scatters, and reductions along dimensions
   become keyed ones. All of those existed, and already kept index order and the rule of bits.

The second needed no new kernel. It was chosen for that, since the products that solvers spend their time in keep their own
prepared operator.

## Choices within it
- **A pattern may be too large, never too small**, because the kernel evaluates the real expression at each entry. So the
  intersection of two arrays over the same indices is just the smaller of them, and needs no join.
- **Zeros that are not stored** are put back by a reduction that the compiler writes around the user's (`lower/gaps.cpp`). The
  runtime knows nothing of gaps. The value in a gap need not be zero: `count(A == 0)` and `mean(A + 1)` are queries too.
- **Storage is tested at run time**, so each query is emitted beside its dense twin. A test in every statement would stop fusion for a
  dense table that merely might have been sparse. So the program after its inputs is emitted twice, and the dense copy has no tests.
  That doubles compile time, for those programs only; the main job has no query.

## What falls short
- A list is made afresh each time, and sorted if it is not in order. That suits set-up and statistics. A product with several
  vectors inside a solver's loop is right, but far slower than one prepared product for each vector.
- A product of two sparse matrices lists every multiplication before it adds them up.
- An error inside a query gives the entry's number in the list, not its index.
- The threshold of one nonzero in 16, above which an array without an annotation is swept densely, is an estimate.
- A zero against a NaN, in an array without an annotation, gives zero in a query but NaN in a dense sweep and in the interpreter.
