# `check --laws` passed a reduction that fails on empty tiles

**Showed.** The textbook running variance passed, and then gave NaN under a mask.

**Cause.** No trial had two empty parts, and every error was put down to the inputs.

**Fix.** A trial of trees of empty parts, which goes on accumulating. An error breaks a law unless accumulating in order fails too.

**Cost.** A fifth or so more trials.

**Test.** `tests/unit/interpret/laws_test.cpp`: `FindACombineThatFailsOnTwoEmptyParts`, `CountAnErrorThatOnlyPartsCause`.

**Found by** the independent review of 7604032.
