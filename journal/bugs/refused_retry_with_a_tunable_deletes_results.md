# A refused retry with a tunable deletes results (open)

**Found by.** A check of a fix.

This is what is left of [a refused retry that deleted published results](refused_retry_deletes_published_results.md), which has the test. Release 0.2.0 keeps the files.

Leaving them whenever nothing is changed was considered and not built. A second failure would then replace the record of what to put back, and a later save would have to drop it. Undoing the taking back would again mix two histories with status 0.
