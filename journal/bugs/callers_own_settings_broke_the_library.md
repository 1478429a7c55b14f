# A caller's own settings broke the C library

| Showed | Cause | Fix |
|---|---|---|
| Under `-ffpe-trap`, `tessel_get` died of SIGFPE where it should refuse a number | It finds an overflow by converting | It converts with traps held. Comparing with the largest `float` first would have left underflow and signalling NaNs |
| Under `ulimit -f`, `tessel_put` died of SIGXFSZ | The limit holds for a `memfd` too | The limit is read before each write, and the message names it |
| With `-fdefault-integer-8`, no `tessel_put_sparse` matched | Only 32 bits were written out | The counts, rows and columns may each have either width |
| Under `OMP_PROC_BIND`, all the workers shared one core | The server inherited the calling thread's place | It gets all of OpenMP's places. All the host's cores would have overridden `taskset` and Slurm |

**Test.** `tests/python/test_callers_settings.py`.

**Found by** a review of 0.3.0.
