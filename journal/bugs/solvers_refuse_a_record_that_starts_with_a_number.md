# Solvers refused a record that starts with a number

**Found by.** A search.

**Showed.** `border like(x)` was refused for such a record, and so was `(u, v) += dt * (v, u)`. No release had this.

**Cause.** Typing sees only the first field, and skipped a number's border. The update failed with a code that did not make it try the targets apart.

**Fix.** The group in `like(x)` is noted for a number too, and that code counts.

**Cost.** None.

**Test.** `leading_number` in `tests/language/test_second_records.py`.
