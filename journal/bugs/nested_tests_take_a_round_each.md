# Nested tests took a round each

**Found by.** A search of twenty more spellings.

**Showed.** `if norm(r) > a { if max(u) > b { ... break } }` took four rounds. Tests with an assignment between them, or in a function with an early `return`, took two.

**Cause.** A branch counted as a mere test only if it had no `break`. And a reduction moved only past a bare exit that it directly followed.

**Fix.** What a branch does on its way out no longer counts. A reduction passes any test or assignment that sets nothing which it reads. The first half alone made `if k % 2 == 0 { if ... }` worse, at two rounds for one and a half.

Two of the twenty still take two rounds: one has a `print` between its tests, and one a read that could fail.

**Cost.** A nested test's reductions run although the outer test is false. They share its pass.

**Test.** `nested`, `nested guard` and `assignments` in `tests/at_scale/test_spellings_of_tests.py`.
