# A spinning worker was never replaced

**Found by.** A search of 074b70fd.

**Showed.** A worker that hung on a spin lock in an `extern fn` stopped the job for good, although a spare was free. One that slept was replaced after 120 s.

**Cause.** `Blockage::look_for_idlers` counted a worker as hung only if it used no processor time.

**Fix.** While a job makes no iteration, its node reads the registers and the top of the stack of each busy thread every 5 s, with `ptrace`. A thread that computes shows a new state at every look. One that spins shows fewer than eight, and counts as asleep. A worker is hung only if its other threads and its children are idle too, so a barrier of OpenMP is no hang.

Three other rules were not built. *A step that takes far longer than earlier ones* would kill a healthy job at its last factorisation. *A worker that only calls `sched_yield`* would miss `pthread_spin_lock`. *A signal whose handler notes the registers* would cut short the sleeps of a user's library.

**Cost.** Such a thread stops for a moment every 5 s. Where the system forbids `ptrace`, or a debugger is attached, a spinning worker is not noticed. Nor is a loop that counts its turns in a register, which no look could tell from work.

**Test.** `Blockage.CountsAProcessThatOnlySpins`, with `sched_yield` and with `pthread_spin_lock`, and its two controls. Its first form was an expected failure.
