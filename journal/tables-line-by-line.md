# Accounting for every line of a table

## The problem
A search of 074b70fd found 15 tables that gave wrong or missing numbers with status 0. The reader took the first separator by which the wanted names appeared, the last line that had them,
and skipped whatever it did not know. Each guess had been added for a real file, and none knew of the others.

## Options
| Option | Outcome |
|---|---|
| One strict dialect, and options for the rest | Not built. It refuses titles and semicolons, which the manual promises |
| Refuse every line that has two readings | Not built. Any line above a table could be a damaged row, and any `#` a name, so ordinary files would go too |
| Give each line a role. Refuse where the file itself does not tell two roles apart, and name the option that does | Chosen |

The rows choose the separator, whatever is wanted of them. A header must be a list of names, above the first row and of its width, and all such lines must agree. Below it every line is cut into cells,
also in the pass that only counted them before. Five small classes in `table_audit.cpp` each watch for one doubt.

It still knows words: units, the little words of a sentence, and labels such as Total. Mostly those take a reading away, so that a word too many in a list costs a refusal. They also tell a line of units, and a title with a number in it.

## What no reader can tell
These are read in the usual way, without a refusal, since the ordinary case looks just the same.

| The file | Is read as |
|---|---|
| An empty line in a table of one column | No row, as in pandas. `empty_rows=nan` makes it one |
| 0 above one column of integers | A row, though it may be the name of a Series |
| A total without a label | A row |
| A comment of as many words as there are columns, with the wanted name among them | The header, unless another line has that name elsewhere, or it starts with a capital and a list of as many words follows |

## What the seeded test found
`tests/files/test_random_tables.py` writes 3,000 tables, by pandas itself and as people and R do. R was not run; its forms follow its manual. It found two mistakes in the first version:
- With tabs, R's row name and one empty cell gave the row the header's width when it was cut at spaces, and the columns moved. Rows that all have one tab more than the header are no longer cut so.
- A title of three words above three columns passed for their names, so pandas's `0 1 2` below it was a row.

A check of the fix then found ordinary tables that it refused: a remark of two words below `# depth vp`, the edge `0,1` below `src,dst`, the header `time in out`, and a last row `max_iter`.
Each rule was narrowed. The seeded test had missed them because its titles and labels came from short lists.

Wrong guess: that an empty file could stand for an array without elements. It is also what a failed export leaves.

## Cost
Two million rows of five columns, four of them read, with the length measured first: 0.69 to 0.70 processor seconds before, and 1.10 to 1.13 after (`copy_array`, three runs each, in turn, on a busy machine).
The added part is not shared among processes, since each checks every line.
