# A diagonal read its own stores through a border

**Showed.** Under `border clamp`, `T[i - 2, j + 1]` in row 1 is `T[0, j + 1]`, on the diagonal being stored. The compiled program read the new value there.

**Cause.** `may_meet` in `lower/one_index.cpp` compared subscripts as written. The statement then became a serial loop that stores in place.

**Fix.** A diagonal is private only if its table has no border, or a constant one. The other tests of whether a read meets a store (`stores.cpp`, `private_loops.cpp`, `legs.cpp`, `join_sweeps.cpp`, `independent_loops.cpp`) were read: each wants equal subscripts, or already asks for the border.

**Cost.** Such a table takes a step for each diagonal: 0.42 s against 0.04 s for 1,000 by 1,000 on two processes (one run each, on a busy machine).

Not built: letting `clamp` keep the fast path for shifts of one. That is safe only while the reading index is itself inside the table, which a mask can undo.

**Test.** `tests/random/test_borders_in_loops.py` runs five kinds of nest under all four borders, against a model in Python.

**Found by** a search of 074b70fd.
