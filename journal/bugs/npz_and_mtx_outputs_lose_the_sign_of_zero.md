# `.npz` and `.mtx` outputs lost the sign of a zero (partly open)

**Found by.** A tester, from a lead.

**Showed.** A dense array with -0 was written and read back. `atan2` then gave pi in place of -pi. A -0 in anybody else's `.mtx` or `.npz` was read as 0 too, as was the imaginary part of `1 - 0i`.

**Cause.** Those formats list nonzeros. Writers and readers both dropped -0, and the readers added each entry to +0.

**Fix.** Readers keep a listed -0, and store a place's first entry as it is. Writers list each -0, unless that would make the list over three times as long. That covers every array which is not mostly zero.
That limit was at first also applied to a sparse array on its way to `.npy`; an existing test caught it.

**Cost.** One more pass over the entries, and one more round, for each such write. SciPy counts a listed -0 in `nnz`, and its `toarray` still gives +0.

**Still open.** A matrix that is mostly -0, such as `-A`, reads back with +0. So may one that is stored sparsely, if nothing else in its program could tell the sign.
Listing all those would make the file, and the memory, as large as the dense matrix, and so break every program that writes `-A` or `A * w` for a large `A`.
That was built, and taken out again. For a tridiagonal `-A` of 2,000 rows the `.npz` grew from 145 kB to 96 MB. With a million rows, which take 72 MB now, the job was refused for needing 8 TB.
A private member or comment for the signs would serve only Tessel, and the compiler would still have to visit every zero. Neither was built.

**Test.** `tests/files/test_random_read_back.py`. What is open is expected to fail in `tests/files/test_limits_of_formats.py`.
