# A test failed when a draft was renamed

**Showed.** A test in `tests/files/test_pieces.py` failed once in a full run under load, as it gave a machine a copy of the job's addresses.

**Cause.** The keeper renamed its draft of `addresses/heard.1` between the listing of that folder and the copy. Six tests copied it in that way.

**Fix.** They share `support.copy_keys`, which leaves drafts out.

**Cost.** None.

**Test.** The tests that use it.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
