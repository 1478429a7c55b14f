# The same command did not restart a lost host if the job had saved meanwhile

**Showed.** The submitter rebooted, the job saved on, and an ssh host was lost. The same command attached, and the job stayed paused until its limit.

**Cause.** The keeper took any `saved` event as proof that the job was running, also the one with which it catches up as it attaches.

**Fix.** A save counts only once the keeper has heard from an epoch at work, after the command was given.

**Cost.** None.

**Test.** `test_a_lost_host_is_restarted_although_the_job_has_saved_while_the_submitter_was_away` in `tests/launch/test_ssh.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
