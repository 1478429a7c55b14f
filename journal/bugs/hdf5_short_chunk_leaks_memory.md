# A short HDF5 chunk leaked memory

**Showed.** A chunk that decompressed to too little was filled up with the worker's memory, with status 0.

**Cause.** The library copies a whole chunk out of a buffer that may hold less, and ran in a fork of the worker.

**Fix.** `ChunkTest` measures each chunk before the library reads it, also in the sources of virtual datasets. The sandbox is started
afresh, so what other damage can disclose is only the library's own memory.

**Cost.** Compressed chunks are decompressed twice, the first time by libdeflate. For plain chunks each reader adds up the whole index.

**Test.** `tests/files/test_hdf5_links.py`: `test_a_short_chunk_is_refused`, `test_a_short_plain_chunk_is_refused`.

**Found by** the independent review of 7604032.
