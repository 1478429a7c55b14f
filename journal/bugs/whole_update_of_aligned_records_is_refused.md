# A whole update of aligned records is refused

**Found by.** A check of a fix.

**Showed.** Writing all the fields back to an `.npy` of aligned records, or as a tuple, was refused. 0.2.0 did both.

**Cause.** Padding is taken for a text field that would be lost, and a tuple's names were compared.

**Not yet fixed.** Judging a tuple by its count of fields was tried and undone, since it [let an unread field be replaced](tuple_update_erases_an_unread_field.md). For padding, the reader would have to tell it from text.

**Test.** An expected failure in `tests/files/test_partial_updates.py`.
