# A whole update of aligned records is refused

**Found by.** A check of a fix.

**Showed.** Writing all the fields back to an `.npy` of aligned records, or as a tuple, was refused. 0.2.0 did both.

**Cause.** Padding is taken for a text field that would be lost, and a tuple's names were compared.

**Fix.** The reader names the fields that hold no numbers, and padding has no name. A tuple that was read from records is written under their names. Judging a tuple by its count of fields had been tried and undone, since it [let an unread field be replaced](tuple_update_erases_an_unread_field.md).

**Cost.** 0.2.0 called those fields `f0`, `f1` and so on.

**Test.** `tests/files/test_partial_updates.py`, and the seeded `test_random_updates.py`.
