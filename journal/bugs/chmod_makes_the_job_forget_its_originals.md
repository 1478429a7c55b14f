# `chmod -R g+w` made a job forget its originals

**Showed** The job was refused because an input had "changed", which it had replaced itself.

**Cause** A record that others can write is not believed, since it may have been planted.

**Fix** Each record is given one fixed date, which any write changes and only its owner can put back. With that date it is believed, and made private again.

**Cost** The hidden records are dated 2037.

**Test** `tests/files/test_inputs_by_contents.py`, `test_a_job_goes_on_when_its_directory_is_opened_to_the_group`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
