# Named weights in another order multiplied every field

**Showed.** `sum(m * (vs = 0, vp = 1))` counted `vs`.

**Cause.** A tuple that did not match the fields was taken for a value that goes to all of them.

**Fix.** It is refused, as it is between two records. `div(m, t)` goes by the same code.

**Cost.** Newly refused: a record of three fields times a pair.

**Test.** `tests/language/test_records.py`: `weights_in_another_order`, `too_many_weights`.

**Found by** a search of 074b70fd.
