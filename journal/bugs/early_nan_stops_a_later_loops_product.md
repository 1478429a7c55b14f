# An early NaN stopped a later loop's product

**Showed.** A NaN that a vector held from the start was an error, if any loop had run before the product's own.

**Cause.** A large product searched its vector only in the job's first iteration.

**Fix.** It searches in the iteration of its own first run, and again after any loop of iterations or any member has ended. So a second solve, on other data, is searched too. The mark is a slot of the frame, which every checkpoint holds.

**Cost.** One all-reduce for each product whenever a loop is entered. A NaN that arises in mid-loop is still an error, as the manual says.

**A wrong guess.** Searching only at the first run passed the reproducer, but missed a NaN in the second shot's data.

**Test.** `tests/sparse/test_early_nan.py`.

**Found by** a search of 074b70fd.
