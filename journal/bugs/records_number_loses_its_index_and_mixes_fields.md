# A record's number lost its index

**Found by.** A search.

**Showed.** A reduction that used `i` only as `x[i]` in a function ran over all the fields, if that field was a number. No release had this.

**Cause.** `x[i]` was just the number, so the checked formula no longer used the index.

**Fix.** The formula keeps the index, in a choice between two copies of the number.

**Cost.** None.

**Test.** The kind `number_fields` of `tests/random/same_meaning.py`, which compares a number with an array of one element.
