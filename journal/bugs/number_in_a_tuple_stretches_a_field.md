# A number in a tuple stretched a field

**Found by.** A review of the checker, and then a new generator of `same_meaning.py`.

**Showed.** With `s` a record of an array and a number, `s * (a, 5)` made the number an array, and `sum` counted it once for each element. A field with fewer dimensions was stretched likewise.

**Cause.** `(a, 5)` was read anew for each field as an array of pairs, and so gave every field the region of `a`.

**Fix.** [A formula is typed once](../names-and-fields-once.md#formulas), and such a tuple is then separate arrays and numbers. After `let t = (a, 5)` it is an array of pairs, so `s * t` is refused.

**Cost.** That refusal. The formula is checked at least three times.

**A wrong guess.** Typing it a second time was thought enough. In 6 of 10,000 programs, that showed another such tuple.

**Test.** `number_beside_an_array` in `tests/language/test_records.py`, and `unlike_fields` in `tests/random/test_same_meaning.py`.
