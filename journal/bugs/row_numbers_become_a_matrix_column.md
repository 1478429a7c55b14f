# The rows' numbers became a matrix's first column

**Showed.** A matrix that pandas's `to_csv` or R's `write.csv` had saved with its defaults, read with a `?` for its width, had 0, 1, 2... as a first column.

**Cause.** Only pandas's header `,0,1` was known. `,a,b` passed for a title.

**Fix.** A header without a name for the first column is refused. So is a first line of labels, such as `,5,10` or `"5","10"` above bare numbers. `row_names=skip` and `row_names=none` now serve plain numbers too.

**Cost.** A table whose first column is data, and has no name, needs the option.

**Test.** `tests/files/test_table_lines.py`: "pandas's index" and "R's row numbers". Also the grids of `test_hard_tables.py`.

**Found by** a review of the reader, while it was restructured.
