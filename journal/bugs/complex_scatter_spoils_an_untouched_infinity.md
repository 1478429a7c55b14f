# A complex scatter spoilt an untouched infinity

**Showed.** After `z[k] *= v`, an infinite element that no index reached had a NaN imaginary part.

**Cause.** Every element was multiplied by its product of updates, which was 1 + 0i.

**Fix.** An element whose product is 1 stays as it is.

**Cost.** A comparison for each element.

**Test.** `tests/language/subscripts/scatter_leaves_a_complex_infinity.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
