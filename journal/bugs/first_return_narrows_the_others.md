# The first `return` narrowed the others

**Showed.** In a function without a written result type, `return flag` (an `i32`) made a later `return bytes` wrap to 32 bits.

**Cause.** The first `return` decided the type.

**Fix.** All `return`s meet, as the branches of an `if` do. If the type changes on the way, the body is checked again with the final one.

**Cost.** Such a body is checked twice. A written number now adapts in the first `return` too, as it did in the others.

**Test.** `tests/language/functions/types_meet.tsl`.

**Found by** the independent review of 7604032.
