# A run that had been cut off overwrote the final result

**Showed.** On NFS 4 a job was finished elsewhere, and the old run then woke and published its own output.

**Cause.** The server had given its lock away, and it never asked whether a later run had begun.

**Fix.** It looks at the facts before each rename and several times a second, and ends if it is superseded.

**Cost.** Two listings of the facts for each publication. A rename that is already on its way when the link is cut is not stopped.

**Test.** In `tests/launch`, test_file_servers.py: `test_a_run_on_one_machine_that_wakes_after_its_successor_changes_nothing`.

**Found by** a search of 074b70fd.
