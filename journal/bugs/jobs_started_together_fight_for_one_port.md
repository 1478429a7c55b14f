# Jobs that started together fought for one port

**Found by.** A search of 16550526.

**Showed.** Of four jobs that were submitted at once with the same `--ports`, some ended with 75 and "widen --ports", although 1,000 were free.

**Cause.** A keeper chose the first free port of the range, synced that choice to a file, and only then opened it. Only its fallback, `free_port`, warned other processes off.

**Fix.** Every choice reserves the port first. A keeper also no longer tries out ports that it will not open, since each try holds the port for a moment.

**Cost.** None.

**Test.** `test_jobs_that_start_together_share_a_range_of_ports` in `tests/launch/test_shared_hosts.py`.
