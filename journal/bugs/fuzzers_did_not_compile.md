# The fuzzers did not compile

**Showed.** `files_fuzz.cpp` used a type that had been renamed.

**Cause.** Only a build for fuzzing compiled them.

**Fix.** Every build with tests compiles them.

**Cost.** Some seconds of each such build.

**Test.** The build itself.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
