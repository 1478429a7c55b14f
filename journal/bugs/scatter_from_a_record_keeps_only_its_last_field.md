# A scatter from a record kept only its last field

**Showed.** `[Picks] hits[bin_of(residual, ...)] += 1` counted only the last field.

**Cause.** To read before writing, the finished statement's whole value was computed ahead, with the old `hits` in it.

**Fix.** `field_stores.cpp` holds only the subscripts and the value as written, before it makes the stores. An update reads its target in its own turn.

**Cost.** A single element that a later field reads is now fetched by a round.

**Test.** `tests/language/test_records.py`: `scatter`, `single_update`.

**Found by** a search of 074b70fd.
