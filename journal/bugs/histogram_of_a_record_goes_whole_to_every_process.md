# A histogram of a record went whole to every process

**Showed.** With a million bins and a record of two arrays, each of 32 processes received 31 MB. It is now 0.9 MB at most, as for the two fields apart.

**Cause.** The checker writes a record's reduction as `finalize(combine(first state, second state))`. `lower/spread_results.cpp` knew only a `let` whose value is one reduction.

**Fix.** It spreads each field's state over the tiles, and combines them element by element, in the fields' order. The element's `combine` comes from `strands_of`, as for any large state.
The first try changed nothing, because the checker holds the value in a temporary, and the user's `let` only copies that.

**Cost.** None known. The result still goes whole to every process if the `combine` of an element uses a parameter that is not a constant.

**Test.** `tests/at_scale/test_histograms_of_records.py`.

**Found by** a search of 074b70fd.
