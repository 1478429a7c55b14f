# A comment was taken for a division, and a division for a comment

**Showed.** After the fix of `pythons_floor_division_is_silently_dropped`, `param dx = 10.0 // m` was refused if anything further down was called `m`. And
`n // factor` still silently gave `n` if `factor` was imported.

**Cause.** All the names of the file counted as possible divisors, and no others.

**Fix.** Those count that could be meant: earlier and imported ones, and in a function later ones too. After a constant, only earlier ones.

**Cost.** A file that imports values of the user's is parsed twice.

**Test.** `tests/language/scalars/comments_that_name_later_things.tsl`, `tests/diagnostics/floor_division_by_an_import.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
