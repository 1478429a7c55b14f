# A title with `dt=0.01` was taken for the header

**Found by.** A check of a fix.

**Showed.** Under `# amplitude dt=0.01`, the column `amplitude` gave the times.

**Cause.** `=` and `per` had stopped being signs of prose, for the sake of headers such as `T=10s`.

**Fix.** A setting of a bare number is prose, and so is `per` before a word such as `station`.

**Cost.** None.

**Test.** `tests/files/test_doubtful_lines.py`.
