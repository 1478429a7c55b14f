# A caller's record was taken for a generic

**Showed.** With a `record T` in the program, `fn f<R, T>(v: [R] T)` took `(x, y)` for one array of pairs, and stopped if their lengths differed.

**Cause.** A parameter's type was looked up by its text, among the caller's names.

**Fix.** `for_caller` resolves it where it is written.

**Cost.** None.

**Test.** `tests/language/test_names.py`: `record_named_as_a_generic`.

**Found by** a check of the fixes to defaults.
