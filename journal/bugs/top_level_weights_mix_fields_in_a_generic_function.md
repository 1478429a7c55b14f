# Top-level weights mixed fields in a generic function

**Found by.** A check of a fix.

**Showed.** `[i in R] y = up_to(w, i)` added the fields of `w` together if that was a top-level record, an outer function's, or a parameter with a record's type. So did 0.2.0.

**Cause.** A function made up new names for its generic regions, and only a tied one knew its caller's. So `w` seemed to lie over other regions than `R`.

**Fix.** One rule, in `check/field_regions.cpp`: a generic region stands for what was passed for it, and regions are compared field by field.
If two generics of their own were passed the same regions, either reading could be meant, and the reduction is refused. So it is if plain ranges leave no names to go by.

We first meant to put the passed names into the key of every instance. A recursive function would then have had instances without end. An instance now depends only on the names that a comparison has looked through.

**Cost.** Those refusals, and a few more instances.

**Test.** `tests/language/test_second_records.py`, and the new kind `second_record` of `tests/random/same_meaning.py`. Of its first 3,200 spellings, 720 were wrong in 0.2.0, 810 before this fix, and none after it. The refused ones went from 1,287 to 379.
