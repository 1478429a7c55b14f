# A member's window crops its file

**Found by.** A review of the guard on partial updates.

**Showed.** A member of an `each` that reads with `at`, and writes back to the same file, replaces it by the window.

**Cause.** A member's reading is not noted as partial.

**Not yet fixed.** Nothing was tried.

**Test.** An expected failure in `tests/files/test_partial_updates.py`.
