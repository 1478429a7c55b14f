# `check --laws` overflowed the stack

**Showed.** SIGSEGV, on a constant from recursion 9,000 deep.

**Cause.** It ran the interpreter on the ordinary stack.

**Fix.** It runs on the large one, and in the program's mode for subnormals.

**Cost.** None.

**Test.** `tests/unit/interpret/laws_test.cpp`: `AllowRecursionAsDeepAsARunDoes`.

**Found by** the independent review of 7604032.
