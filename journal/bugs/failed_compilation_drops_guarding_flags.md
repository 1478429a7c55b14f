# A failed compilation dropped the flags that guard against wrong code

**Found by.** A review of 074b70fd, as a lead.

**Showed.** A wrapper that echoes its command when it fails made Tessel try again without its optional flags, among them those that detect GCC's bugs. The result was cached.

**Cause.** Any optional flag that stood in the report counted as unknown to the compiler.

**Fix.** A flag is dropped only if the compiler also refuses it on an empty file.

**Cost.** One quick call for each flag that is really unknown.

**Test.** `test_flags_that_a_failure_only_quotes_are_not_dropped` in `tests/compiler/test_toolchains.py`.
