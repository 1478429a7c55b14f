# The value that stood in after an error hung the job

**Showed.** After a division by zero or a bad index a later loop never ended, and the error was never reported. A region that stood in after an `assert` gave SIGFPE.

**Cause.** A trap is only noted, and the kernel goes on. Only loops that could themselves fail looked for one, and only in their own kernel.

**Fix.** Every loop of unknown length, recursive call and `extern` call gives up once there is a trap, also one of an earlier kernel of the sweep. A step that `may_do_harm()` is not fused with an earlier one that can fail, and waits until all workers know of any trap (`Step::settles_traps`). A loop that has no rounds settles its traps every 256 iterations. Operations on ranges never divide by a stride of 0.

**Cost.** One more round before such a step, if an earlier one could have failed since the last round. So two reductions whose steps both loop without a bound and can fail take two passes. Kernels that both loop so and make checks use branches for their checks. The plan's encoding has one more field.

**Test.** `tests/compiler/test_guards.py`, `test_nothing_outruns_an_error`.

**Found by** the independent review of 7604032.
