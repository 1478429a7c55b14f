# A spinning worker is never replaced (open)

**Shows.** A worker that hangs on a spin lock in an `extern fn` stops the job for good, although a spare is free. One that sleeps is replaced after 120 s. Killing the worker lets the job go on.

**Cause.** `Blockage::look_for_idlers` counts a worker as hung only if it uses no processor time.

**Not fixed.** Two rules were considered, and neither was built.
- A step that takes far longer than the earlier ones is a hang. That would also kill a healthy job at a rare long step, such as a last factorisation, several times over until its patience had doubled enough.
- A worker that only calls `sched_yield` is hung. That would pass the reproducer, but miss `pthread_spin_lock` and other locks that spin without a system call.

**Test.** `tests/faults/test_spinning.py`, expected to fail. It asks only the detector, since a job would take two minutes.

**Found by** a search of 074b70fd; the manual admitted it.
