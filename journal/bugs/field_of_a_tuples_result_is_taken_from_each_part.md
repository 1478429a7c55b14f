# A field of a tuple's result was taken from each part

**Showed.** `moments[R](y).0` gave both arrays' means. After `let` it gave the first array's mean and variance.

**Cause.** `.0` was checked once for each field, like any other operation.

**Fix.** It is refused wherever it could name a field as well. So are a subscript, a pattern on tuples that a function made for each element (`(u, v) = rotate(u, v)`, a known lead), and `let (nx, ny) = shape(R)`. Over a generic region, `x.0` is a part of the element, as for one array.

**Cost.** Programs that meant the old reading must name each field.

Not chosen: the meaning that `let` gives. `min_at[R](m).0` has given each field's least value, and would silently have become a pair of the first field.

**Test.** `tests/language/test_records.py`: `part_of_a_result`, `subscript_of_a_result`, `rotation`, `generic_shape`, `part_of_a_generic_element`.

**Found by** a search of 074b70fd.
