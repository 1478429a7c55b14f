# A total without a known label was counted

**Showed.** A last row `,2.25` or `Somme,2.25`, `1.5,Mean`, pandas's `All`, and a row `Mean` above a row `SD`, were read as data.

**Cause.** Totals were known only by a list of words, and means only in the first cell.

**Fix.** If the last row begins unlike the first, the numbers above it are added up, and it is refused if it is their sum. A word such as `Mean` counts wherever `Total` does. At first `Max` and `median` did too, but those are also a person and a method.

**Cost.** Such a table is read once more.

**Test.** `tests/files/test_table_lines.py`: "total without a label", "total in another language" and "mean in the last column".

**Found by** a review of the reader, while it was restructured.
