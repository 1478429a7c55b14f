# A default did not see a record parameter

**Showed.** In `fn scaled(m: Model, unit: f64 = max(m))` the default read the top level's `m`. So did a type such as `[region_of(m.vp)] f64`.

**Cause.** `specialise` splits `m` into `m.vp` and `m.vs`, and the name `m` was put together again only for the body. A default of a split parameter had its names renamed by their text.

**Fix.** Every parameter that a type or a default can see is in its scope: bound, or marked so that a use is an error. Groups are joined there. A split parameter's default is checked once and then split. See [what-a-record-means.md](../what-a-record-means.md).

**Cost.** Newly refused: a default that changes a parameter which is not `inout`.

**Test.** `tests/language/test_names.py`: `default_of_a_record`, `default_that_is_a_record`, `type_of_a_record`.

**Found by** a search of 074b70fd.
