# Threads used up a limit on address space

**Showed.** Under `ulimit -v` of 12 GB, a program with one array of 1.6 GB ran out of memory on eight threads. Writing the test showed a second case: a thread that came too late for a large stack ran on its ordinary one, and died of SIGSEGV on a variable of 24 MB.

**Cause.** `on_large_stack` mapped 1 GiB for each thread, and mapped pages count whether or not they are used.

**Fix.** Under `ulimit -v` or `-d` a stack starts at 8 MB and the kernel extends it (`MAP_GROWSDOWN`). It is placed far from all other mappings, and `ulimit -s` is raised while it lives.
That first fix missed a hard limit of `ulimit -s` under 1 GiB, which a plain `ulimit -s 8192` sets, as a check of it found. The limit bounds each mapping, so the stack is then a row of one-page mappings, each of which grows until it meets the next.
Sharing part of the limit among the threads was considered and not built: how deep a program may recurse would then depend on the threads.

**Cost.** None without a limit. A stack that must pass 8 MB when the arrays have taken all the space ends in SIGSEGV.

**Test.** `tests/runtime/test_memory_in_bounds.py`: its first two.

**Found by** a search of 074b70fd.
