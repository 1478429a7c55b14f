# A generic region's default missed a formula

**Showed.** `<R = region_of(x)>` took the top level's `x` if the argument was `2 * y`. So it did for a parameter left to its default, and for another generic.

**Cause.** `default_regions` put only plain arguments in its scope.

**Fix.** `default_regions.cpp` hides every parameter and generic, and binds those that the default uses. One that is not yet known is an error.

**Cost.** None.

**Test.** `tests/language/test_names.py`: `region_of_a_formula`, `region_of_a_default`, `region_of_a_generic`.

**Found by** a search of 074b70fd.
