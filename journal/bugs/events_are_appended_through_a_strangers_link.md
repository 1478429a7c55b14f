# Events were appended through another user's link

**Showed.** In a project's folder a colleague's link `events.jsonl` made `--events` append to a file in the user's home.

**Cause.** The path was opened as it was.

**Fix.** Only the user's and the administrator's links are followed, as for an output.

**Cost.** None.

**Test.** `test_events_are_not_appended_through_another_users_link` in `tests/launch/test_directory.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
