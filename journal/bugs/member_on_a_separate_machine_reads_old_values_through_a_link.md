# A member on a separate machine read old values through a link

**Found by.** A search of bee01f0a.

**Showed.** With no shared directory, a member wrote `run7/d.npy` and read `current/d.npy`, where `current` is a link to `run7`. It got the old values, with status 0. Release 0.2.0 refused that.

**Cause.** A member compares names on its own machine, which lacks the link. The job asks the submitter, but did not yet know of the member's write.

**Fix.** When the member's turn comes, the job checks each input that it read against all the writes before that reading. It refuses as it does outside an `each`.

**Cost.** One round for each reading, once a member of the loop has written.

**Test.** `test_nor_to_a_member` in `tests/files/test_writing_what_is_lent.py`.
