# A remark in one column became a cell

**Found by.** A check of a fix.

**Showed.** An updated `1 # noisy` became `1,# noisy`, which was then refused. No release had this.

**Cause.** The separator stayed before the remark.

**Fix.** In one column a space stands there.

**Cost.** None.

**Test.** `tests/files/test_partial_updates.py`.
