# A record parameter was matched by position

**Showed.** A named tuple with its fields in another order was silently swapped.

**Cause.** The names were dropped on the way to `--set`, which could not take them.

**Fix.** `parse_value` takes `(z = 5, x = 100)`, and `values.spelling` passes the names of named tuples, dictionaries and structured elements.

**Cost.** A named tuple with other names than the record's is now refused.

**Test.** `test_a_record_parameter_is_matched_by_names` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
