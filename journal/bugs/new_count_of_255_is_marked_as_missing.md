# A new count of 255 was marked as missing

**Showed.** Counts that replaced a variable of bytes got a `_FillValue` of 255.

**Cause.** The old type's default mark was always stated.

**Fix.** It is stated only if a cell held it before and still does. If another cell newly holds it too, the write is refused.

**Cost.** A pass over the new integers, if the type changes.

**Test.** `test_missing_integers_stay_missing_and_new_ones_are_values` in `tests/files/test_updates_in_place.py`.

**Found by** a search of 074b70fd.
