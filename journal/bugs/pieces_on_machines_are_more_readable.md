# Pieces on the machines were more readable than their output

**Showed.** Without a shared directory, the pieces of an output that replaced a file of mode 600 could be read by all.

**Cause.** They took their permissions from the output, which their machines do not have.

**Fix.** The submitter says who may read it, and the dataset's folder of pieces lets in only those. Under an ACL that is only the user.

**Cost.** Two more fields in the submitter's answer, and one more broadcast for each write in pieces.

**Test.** `test_pieces_on_the_machines_are_as_private_as_the_submitters_output` in `tests/files/test_pieces.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
