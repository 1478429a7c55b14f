# A node whose standard error was gone died at a stop without tidying up

**Showed.** With nobody to read what they wrote, as after a reboot of the submitter that had started them over ssh, the nodes left their addresses behind at a stop.

**Cause.** Printing the outcome threw. So a node did not wait for its last messages to get out, nor remove its drafts.

**Fix.** A failure to print that is ignored.

**Cost.** None.

**Test.** `test_nodes_leave_in_good_order_although_their_connections_have_closed` in `tests/launch/test_ssh.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
