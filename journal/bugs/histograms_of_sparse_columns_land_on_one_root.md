# Histograms of a sparse matrix's columns landed on one root

**Showed.** For 1.6 MB of nonzeros, one of 32 processes received 124 MB: a state of 4 MB from each. It now receives 1.8 MB.

**Cause.** A traversal sends a state for each result that a tile touches, and only a whole reduction's state was bounded.

**Fix.** `TraversalLowering::sends_large_states` bounds it for every form: at 4 KB if a result's entries are consecutive, and otherwise at 255 bytes. Beyond that the entries are
listed and reduced by key, which sends [whichever is fewer bytes](hot_key_sends_all_elements_to_one_process.md).

**Cost.** A list takes a word for each index of each entry, and is slower than a traversal. A statement that cannot be listed, because a key may stray, is still traversed.

**Test.** `test_histograms_of_sparse_columns_are_not_gathered` and `test_many_histograms_of_sparse_columns_send_their_entries` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** the independent review of 7604032.
