# An error cut off the delivery of an earlier output

**Showed** A file written just before a failed `assert` never arrived if sending it took over 1.5 s.

**Cause** Only rank 0 waited for the delivery. The others met the error, and their report killed it.

**Fix** The end of a write is collective, so no worker goes on before the submitter has synced the file.

**Cost** One more broadcast for each write, and the other workers no longer compute during a delivery. A delivery that gets no answer ends only the
epoch, and is made again.

**Test** `tests/files/test_deliveries.py`, `test_no_worker_goes_on_before_an_output_has_arrived`.

**Found by** the independent review of 7604032.
