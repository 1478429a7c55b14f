# Leads about the language

A search of 074b70fd left these without a reproducer.

| Lead | Outcome |
|---|---|
| `(u, v) = rotate(u, v)` transposes two-field records | Refused: `rotation` in `tests/language/test_records.py` |
| `write -vp to ...` does not parse | [Fixed](bugs/write_of_a_negated_array_does_not_parse.md) |
| Formats differ from Python's | [Fixed](bugs/pythons_formats_are_refused.md) |
| `split` fails at 509 bytes | [Fixed](bugs/long_string_cannot_be_split.md) |
| `are_alike` pairs products whose reductions have other parameters | No bug. Only plain sums are paired, and `is_sum` matches each of their steps whole, so none can read a parameter |
| `min[i, j where i != j](A[i, j])` visits every column | Not reproduced. With a million rows, the whole minimum and those of the rows take 1.2 s together on two processes. The zeros are counted by runs |
| A late NaN is an error even where it meets no unstored zero | [Open](bugs/late_nan_in_a_full_column_is_refused.md) |
