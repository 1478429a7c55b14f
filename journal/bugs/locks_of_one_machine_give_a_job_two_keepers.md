# Locks of one machine gave a job two keepers

**Showed.** Attaching from a second machine made a healthy job end with 75.

**Cause.** A free lock was taken for proof that no keeper lives.

**Fix.** A keeper raises a number in `state.json` each second. A free lock counts only if that stands still, or the keeper has died on this machine.

**Cost.** Up to 3 s for a command that finds the keeper of another machine dead.

**Test.** In `tests/launch`, test_file_servers.py: `test_a_run_whose_lock_is_not_seen_is_shown_attached_to_and_stopped`.

**Found by** a search of 074b70fd.
