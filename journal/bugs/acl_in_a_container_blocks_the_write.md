# In a container, a file with an ACL could not be replaced

**Showed.** Under a user namespace that maps only the user, as unprivileged containers do, every write to such a file ended with "Invalid argument" and status 75.

**Cause.** The ACL names users or groups that have no number there, so it cannot be set. That used to matter only if the file had the user's own group, and then
[also for a project's](added_dataset_makes_a_colleagues_file_trusted.md).

**Fix.** Such a file becomes private to its owner, as it was before when its group could not be kept.

**Cost.** Those whom the ACL named lose their rights, and no longer count as its authors. Nothing in the container can give them back.

**Test.** `test_in_a_container_that_cannot_name_those_of_the_acl_it_is_private` in `tests/files/test_replacing.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
