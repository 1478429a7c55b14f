# A short chunk behind a plugin's filter was not noticed

**Showed.** A chunk that a plugin expanded to too little was filled up from the sandbox's memory, with status 0.

**Cause.** The library does not compare a filter's result with the chunk's size, and has no call that runs a plugin's filter on its own.

**Fix.** `ChunkTest` finds the plugin among the objects that the library has loaded, and runs its filter itself.

**Cost.** Such chunks are decompressed twice too.

**Test.** `tests/files/test_hdf5_links.py`: `test_a_short_chunk_behind_a_plugin_is_refused`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
