# An ignored SIGCHLD broke compiling with Clang

**Found by.** A search of 074b70fd.

**Showed.** Under a caller that ignores SIGCHLD, no program compiled with `clang++`.

**Cause.** The kernel then discards each child's status, and `Process::reap` took the failed wait for success. So Tessel never learnt that a flag was refused.

**Fix.** The command resets SIGCHLD first, and a failed wait counts as a failure.

**Cost.** None.

**Test.** `test_a_caller_may_ignore_sigchld` in `tests/compiler/test_toolchains.py`.
