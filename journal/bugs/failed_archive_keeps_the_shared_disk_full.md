# An archive that did not fit kept the shared disk full

**Showed.** A checkpoint was larger than the room beside the job's directory. The job could then write neither its log nor a tiny output, and ended with status 75.

**Cause.** A machine left its draft behind when a write failed, and nobody removed the other machines' shares of a checkpoint that could not become whole.

**Fix.** A failed write removes its draft. If room was lacking, it removes the other shares too, and leaves an empty file that turns later writers away. An order from the coordinator would not have served a stop, after which none is given.

**Cost.** The disk is still full for a moment at each attempt.

**Test.** `tests/launch/test_full_archive.py`.

**Found by** a search of 16550526.
