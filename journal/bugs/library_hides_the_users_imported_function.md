# The library hid a function of the user's import

**Showed.** After `import solvers` and `import "traces.tsl"`, `normalise` was the solvers' own. Of two files that declared `dt`, the first silently
won.

**Cause.** Imports were searched in the order written.

**Fix.** The user's files come before the library, and each before those that it imports. The use of a name that two of them declare is refused as
`ambiguous-name`, unless one is imported only through the other.

**Cost.** That refusal.

**Test.** `tests/language/functions/imports_hide_the_library.tsl`, `tests/diagnostics/two_imports.tsl`.

**Found by** the independent review of 7604032.
