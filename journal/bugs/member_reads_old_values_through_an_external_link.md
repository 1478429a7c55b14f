# A member read old values through an external link

**Found by.** A search of bee01f0a.

**Showed.** A member wrote a dataset, and read it through a link in another HDF5 file. It got the old values, with status 0, as in 0.2.0. A `for` was refused.

**Cause.** The job tested the link before it knew of the member's write.

**Fix and cost.** As for [a symbolic link](member_on_a_separate_machine_reads_old_values_through_a_link.md).

**Test.** `test_nor_does_an_external_link` in `tests/files/test_writing_what_is_lent.py`.
