# Verbose tests failed outside the main thread

**Showed.** Under load, `-vv` could fail every test of a worker with "signal only works in main thread".

**Cause.** A fixture called `signal.signal`, and xdist may run a session in another thread.

**Fix.** The fixture acts only if SIGINT is ignored, and then through the C library, which any thread may do.

**Cost.** None.

**Test.** `test_the_fixtures_work_outside_the_main_thread` in `tests/launch/test_leaves_nothing.py`.

**Found by** the independent review of 7604032.
