# A moved project was refused if its old name was in use

**Showed.** That took `mv work run1; mkdir work`.

**Cause.** Anything at the old path passed for the original.

**Fix.** The command's paths are followed unless the old output directory still has the job's hidden files.

**Cost.** None.

**Test.** In `tests/launch`, test_one_machine.py: `test_it_follows_its_project`.

**Found by** a search of 074b70fd.
