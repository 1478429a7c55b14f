# `check --laws` made up impossible values

**Showed.** It ended with status 70, or blamed a division by zero that never happens.

**Cause.** A constant proved to be 0 or 1 was given 3, and a `var` its first value.

**Fix.** Only what a formula reads is made up, and the formula is computed from that. A variable that is assigned is unknown, and errors are caught.

**Cost.** None.

**Test.** `tests/unit/interpret/laws_test.cpp`: `MakeUpOnlyValuesThatTheProgramCouldHave`.

**Found by** the independent review of 7604032.
