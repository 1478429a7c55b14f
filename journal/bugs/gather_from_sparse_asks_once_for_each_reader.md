# A gather asked once for each reader

**Showed.** The owner of a much-read element of a sparse array received a request for every index that read it.

**Cause.** Keys were sent as they came, repeats included.

**Fix.** A worker asks for each key once, and copies the answer to all its places. So does one that passes requests on.

**Cost.** A hash table of the keys that other workers hold.

**Test.** `test_a_much_read_entry_is_asked_for_once` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** the independent review of 7604032.
