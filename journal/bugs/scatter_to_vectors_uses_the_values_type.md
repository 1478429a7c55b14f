# A scatter to vectors used the value's type

**Showed.** `h[key] *= 10` on an array of `f64[2]` multiplied the tens as integers.

**Cause.** The value was converted only if it and the target were both numbers or both not.

**Fix.** A number is converted to the type in which it meets the target's fields before it is reduced.

**Cost.** For a tuple, the reduction's state has each field.

**Test.** `tests/language/subscripts/scatters_to_vectors.tsl`.

**Found by** the independent review of 7604032.
