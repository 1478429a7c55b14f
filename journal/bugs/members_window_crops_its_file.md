# A member's window crops its file

**Found by.** A review of the guard on partial updates.

**Showed.** A member of an `each` that reads with `at`, and writes back to the same file, replaces it by the window.

**Cause.** A member's reading is not noted as partial.

**Fix.** The reader [reports what it left out](../what-a-write-keeps.md#what-was-read). A member passes that on among its events, and the job notes it when the member's turn comes.

**Cost.** One more event for each reading of a member, and a question to rank 0 when it reads a file that it has written to.

**Test.** `tests/files/test_partial_updates.py`, and the seeded `test_random_updates.py`.
