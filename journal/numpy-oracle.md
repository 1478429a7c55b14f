# An oracle in NumPy

**The problem.** Tried independently, Tessel gave wrong answers that thousands of random programs had missed. They compare compiled code with the
interpreter, and the two share the checker and the library: when the checker lost stores to components, both lost the same ones.

**The choice.** `tests/oracle` writes each random program twice, in Tessel and in NumPy, and the NumPy side knows only the manual.

**The hard part is rounding.** The manual leaves open the grouping of a sum, and a last bit that differs can flip a comparison three statements later.
- *Compare within a tolerance.* Not built: it cannot tell -0 from 0 or see a small lost term, and it fails falsely after any branch.
- *Round every term to quarters first,* as `tests/random` does. Exact, but the rounding hides the plain `A[i, j] * x[j]` that the compiler looks for.
- *Run the twin while drawing it.* Chosen. Each sum's terms show whether any grouping could round. If so its result is only printed or stored, and is
  compared within a bound; a statement that would compute with it is drawn again. The same device discards reads outside an array, so the generator
  needs no proofs.

**Cost.** A program takes about 0.6 core-seconds on three sets of data, nearly all in the C++ compiler. Given three cores it took 0.9, because Tessel then starts
more compilers; so most programs are held to one.

**It finds the old bug.** With the component-store bug put back (one condition in `check/stores.cpp`), 2 of the 45 programs of that theme among CI's 500
differed. Such arrays have since been made commoner.

**What else it found,** in its first two hours, while the compiler was being rebuilt. Each is now a test.

| Fault | Kind |
|---|---|
| `[i in L] y = scan sum(a * w[i])` held `i` still while `a` moved | Wrong answer, interpreter too; now an error |
| `a[key] += v` turned every untouched -0 into 0; and later, the same for a sparse target | Wrong answer, interpreter too |
| `sum(i32(x))` did not narrow its terms | Wrong answer |
| A swap was delayed past the product that read its array as row scales | Wrong answer |
| A complex matrix's row sums were a product with ones, which turned `inf + 2i` into NaN | Wrong answer |
| GCC 12 exchanged the parts of a complex number in a product's loop | Wrong answer |
| Endless recursion in the compiler on `B * (1 / A[j, j])`; a subscript lowered twice; a keyed reduction inside a sparse statement | Crashes |
| A scan in a sparse statement kept a whole line for each nonzero | Needless refusal |

**The count.** Over 25,000 programs were run, on sixteen successive commits from dd47363 to b3fcf81 and as the generator grew, so a few thousand seeds were used
twice. Every difference was one of those above or a mistake in the oracle. No one commit has had 20,000: the longest clean runs were 3,100 on 7b3608a and 2,700 on cdffcd3.

Later it gained the flush mode, long slices, `argsort`, real transforms and bordered sparse matrices (13 themes), and ran beside a day of work on the compiler. It found one wrong answer
then, a diagonal `a[j, j]` in a sweep of two dimensions, which 6adfad2 mends.

**GCC's fault** looks like its bug 114375: a vectorised load under a mask ignores a permutation of the fields. It needs an element of several fields, read under a
condition, whose address is known outside that condition, as with a moving pointer. We first thought `-fno-tree-sink` a cure, since it mended the failing
loop; but it broke others, which index with `a[k]` and had been safe because the address sank into the branch. So the two loops that moved pointers are
kept scalar. That ruled nothing out elsewhere, and no flag turns off just this transformation: `-fno-tree-loop-if-convert` would make every loop with an `if`, `min` or
`exp` scalar. So `compiler/build.cpp` now reads the vectoriser's own report (a cost within the noise of a 4 s build), and uses that flag for just those translation units in
which a masked load was vectorised as part of a group.

**Wrong guesses.** The first 1,500 programs looked broad, but `explain` showed that hardly any reached a prepared product or a pipeline of stencils. Themes
aimed at those found a wrong answer in three of their first sixty programs. And NumPy is not always the fixed point: its complex product fuses multiply-adds for
some strides only, so the model spells that product out.
