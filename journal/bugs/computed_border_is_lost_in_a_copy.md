# A computed border was lost in a copy

**Showed.** With `var c: [Line] f32 border outside`, where `outside` is a `param`, a function of an `f64` array stopped with "the index is outside", though an argument keeps its border.
`border like(c)`, and so every solver, refused such an array, and also one whose border is a tuple. `f(c, c)` with one `inout` was refused as an alias.

**Cause.** The checker could copy only a literal: another expression might have changed its value, or be a caller's.

**Fix.** `border_of` reads such a value from beyond the array's end. The three special cases are gone.

**Cost.** One round for each copy of a computed border. All those programs were refused or stopped before.

**Test.** `tests/language/functions/computed_borders.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
