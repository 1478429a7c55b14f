# DataFrame fills a record by position

**Showed.** The columns (time, depth) filled the fields (depth, time).

**Cause.** NumPy drops a DataFrame's labels, and a record of one type takes a row in order.

**Fix.** A DataFrame or Series with text labels is treated as named tuples are: records, unless the program declares plain numbers.

**Cost.** `tessel.run` checks the program once more to learn which it is. Columns with other names are refused.

**Test.** `test_a_data_frame_fills_records_by_name` in `tests/python/test_given_values.py`.

**Found by** a search of 074b70fd.
