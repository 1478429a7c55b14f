# A late NaN in a full column was refused

**Found by.** A search of 074b70fd, as a lead.

**Showed.** An infinity that first reached a large product in mid-loop stopped the job, even if its column had no zero. No value was wrong.

**Cause.** After the first iteration, a worker only looks at its own part of the vector, which costs no message. It did not know which columns are full.

**Fix.** The first such look counts each column's entries, by a transposed product of ones, and keeps the full ones.
That had been put off for its memory, which was a wrong guess: assembly takes more. Judging the error only when it is reported was not built, since it needs a way to take a trap back.

**Cost.** One more product for each of a loop's large products, once for each version of its matrix and after each recovery.
With 8 million rows of three entries on four processes, the largest process's peak went from 446 to 450 MB, in one run of each. The time was lost in the noise of a loaded machine.

**Test.** `tests/sparse/test_late_nan.py`.
