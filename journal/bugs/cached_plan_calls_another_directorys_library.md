# A cached plan called another directory's library

**Showed.** Found when the guides' examples ran twice. The same program, with `from "./own.so"`, run in a second directory, loaded the first one's library, or failed if that was gone.

**Cause.** The plan holds the library's whole path, but the cache knew the plan only by the program's text.

**Fix.** The libraries' paths are part of the plan's name.

**Cost.** None.

**Test.** `tests/compiler/test_cache.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
