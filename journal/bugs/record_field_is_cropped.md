# A record's field was cropped

**Showed.** A 3 by 3 field filled an `f64[2, 2]`.

**Cause.** Numbers were found one by one, and the rest taken for other fields.

**Fix.** The converter compares the fields' shapes. A record inside a tuple, which was also paired in order, is now matched by its names.

**Cost.** Newly refused: a field of another shape.

**Test.** `tests/files/test_npy.py`: `test_a_field_of_another_shape_is_refused`, `test_a_record_inside_a_tuple_is_matched_by_names`.

**Found by** the independent review of 7604032.
