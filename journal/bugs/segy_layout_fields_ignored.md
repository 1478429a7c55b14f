# SEG-Y's layout fields were ignored

**Showed.** Files with extra trace headers, trailers or no sample count were read as garbage if their size happened to divide.

**Cause.** Only the size was tested.

**Fix.** Revision 2's fields are obeyed, and a missing count is the first trace's. If a trace's own count differs, and the traces' own
counts lead exactly to the file's end, it is refused; counts that are merely stale are ignored, as in segyio.

**Cost.** Newly refused: extra trace headers, traces of different lengths, and a wrong number of traces.

**Test.** `tests/files/test_segy.py`: `test_the_headers_say_where_the_traces_are`, `test_a_layout_is_never_guessed`.

**Found by** the independent review of 7604032.
