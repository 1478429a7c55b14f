# A whole update of aligned records is refused

**Found by.** A check of a fix.

**Showed.** Writing all the fields back to an `.npy` of aligned records, or as a tuple, was refused. 0.2.0 did both.

**Cause.** Padding is taken for a text field that would be lost, and a tuple's names were compared.

**Not yet fixed.** Tuples are fixed, at no cost. For padding, the reader would have to tell it from text.

**Test.** An expected failure in `tests/files/test_partial_updates.py`.
