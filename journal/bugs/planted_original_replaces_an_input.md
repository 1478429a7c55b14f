# Another user's planted original replaced an input

**Showed** A file `.tessel-JOB-original-t.npy` in a sticky directory changed the answer.

**Cause** A file of that name was believed, whoever had made it. The sign was opened through a link, too.

**Fix** An original has a random name, and counts only if the file's record names it. A record counts only if it is this user's, is no link, and can
be written by nobody else. Fences and signs are made exclusively, and count only if they are this user's.

**Cost** The hidden files have new names. Another user who takes a record's name first can make the write fail, with a clear error.

**Test** `tests/files/test_inputs_by_contents.py`, `test_a_planted_original_is_not_read`.

**Found by** the independent review of 7604032.
