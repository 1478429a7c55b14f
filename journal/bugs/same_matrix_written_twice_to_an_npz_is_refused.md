# One matrix that is written to an `.npz` under two names is refused (open)

**Found by.** A search.

**Showed.** `fn save(m) { write m to "A.npz" }` beside `write A to "A.npz"` is refused. Release 0.2.0 ran it.

**Cause.** [The guard against a second array](second_array_in_an_npz_replaces_the_first.md) knows arrays only by their names in the statements.

**Fix.** **Not fixed.** Sparing parameters would let `fn save(vp, vs)` lose an array, which is worse. The message and the changelog say to use one name.

**Cost.** None.

**Test.** An expected failure in `tests/files/test_limits_of_formats.py`.
