# Python refused named tuples as rows of numbers, and still matched some records by position

**Showed.** A list of `Station(x, y)` no longer filled `[S, 0..2] f64` or `[S] f64[2]`. Without a word, a named tuple after a plain one filled a record by position, and a large NumPy integer
was rounded if its list also held an array.

**Cause.** [Named tuples had become records](python_lists_lose_names_masks_and_digits.md) whatever was declared, and only a list's first item was looked at.

**Fix.** `tessel check --names` and a resident job's interface say which inputs and parameters hold plain numbers, and for those the names are dropped. A record after an item that is none raises TypeError.

**Cost.** An input with named tuples has the program checked once more. The interface's JSON has two more keys.

**Test.** `tests/python/test_exact_results.py`: `test_named_tuples_are_rows_where_plain_numbers_are_declared` and its neighbours.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
