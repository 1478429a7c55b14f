# Open: a late NaN in a full column is refused

**Found by.** A search of 074b70fd, as a lead.

**Showed.** An infinity that first reaches a large product in mid-loop stops the job, even if its column has no zero. No value is wrong.

**Cause.** After the first iteration, a worker only looks at its own part of the vector, which costs no message. It does not know which columns are full.

**Not fixed.** Neither cure was built. Counting each column's entries takes a transposed product, with its memory, for every operator of every job. Judging the error when it is reported needs a way to take it back, and only the first is kept.
Such a product has no finite result left, so the job that is stopped has blown up anyway.

**Test.** `tests/sparse/test_late_nan.py`, which is expected to fail.
