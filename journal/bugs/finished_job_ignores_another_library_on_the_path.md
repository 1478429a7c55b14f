# Another library on `LD_LIBRARY_PATH` was ignored

**Showed.** A finished job's command gave the old library's answer.

**Cause.** The command hashed the path at which the workers had once found it.

**Fix.** A child process loads the libraries as a worker would, and those files are hashed. Searching the path ourselves was rejected, since a library's own search path would mislead that.

**Cost.** A fork for each command that finds such a job.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_so_does_another_library_on_the_path`.

**Found by** a search of 074b70fd.
