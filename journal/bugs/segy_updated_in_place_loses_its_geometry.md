# A SEG-Y file that was updated in place lost its geometry

**Showed.** A gain applied to `line.sgy` erased every position, and turned 0.5 ms into 4 ms.

**Cause.** Every header was made anew.

**Fix.** If the old file has any header that Tessel would not have made, a last pass puts the new samples under the old headers, in the old byte order. Another shape is refused. See [what a write keeps](../what-a-write-keeps.md).

**Cost.** One process makes that pass. Each write over a SEG-Y file reads its trace headers. The samples become IEEE or int32, whatever they were.

**A wrong turn.** The first idea knew Tessel's own files by their text header. Users add geometry to those with segyio, so all the headers are compared.

**Test.** `test_its_own_library_finds_the_new_values_and_all_else_unchanged` in `tests/files/test_updates_in_place.py`.

**Found by** a search of 074b70fd.
