# An empty array with a border was a false error

**Showed.** A read of an empty array with `border clamp`, `wrap` or `reflect` was an error even where a mask or an `if` never reached it.

**Cause.** A guarded read was checked in the kernel only if its array had no border.

**Fix.** It is also checked there if the border repeats elements and the array might be empty while the statement's region is not.

**Cost.** Such a guarded read now counts as one that can fail, unless the array's size is a literal or its dimensions are all the statement's.

**Test.** `tests/compiler/test_reads.py`; `tests/random/compare.py` no longer excuses errors of programs that have an empty axis. It only lets a subscript that is the same at every index fail without naming one.

**Found by** the independent review of 7604032.
