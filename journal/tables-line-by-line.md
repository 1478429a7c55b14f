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
also in the pass that only counted them before. `table_audit.cpp` has a small class for each doubt.

## Fewer words
The first version had nine lists of words, spread over four files. Three checks in a row found ordinary tables that it refused, each was mended by an exception to a list, and two of those exceptions brought a misreading back.
Its refusals of a header had no option, so each was a bug by itself.

| Option | Outcome |
|---|---|
| No words at all | Not possible. `# upper crust` and `# amplitude dt=0.01` have the shape of `# depth vp`, `km,s` that of a row with two bad cells, and `Total,2` that of any row |
| Find totals by arithmetic alone | Not built. In small tables 1, 2, 3 is common, and every process would parse every number. It is used only for rows that say Total, and for a last row whose first cell is empty, or is text below numbers |
| Read a run of comments both as a header and as a legend, and refuse if they differ | Not built. It refuses `vp` below `# depth vp` and `# upper crust` |
| Decide by places and kinds of cell wherever they can. Keep the other words in one file, and give every doubt an option | Chosen |

- The first rows show what each column holds: numbers, text or gaps. That one fact tells a row above the header, a row that only has a wanted name in it, a line of units, and a heading among the rows. Each had a rule of its own before.
- A line that names the columns, and is no comment, makes titles of all above it, since below any other header it would be a bad row. So a title's words no longer matter there.
- A legend is told by words that differ only in their digits, one above the other, or by lines that each end in a unit.
- `by`, `in`, `is` and `per` make a sentence by the length of their neighbours. Three lists of exceptions went.
- `:header=line3` settles every doubt about the header, so a needless one now costs an option and not an edited file.

A check of this version found that it [dropped a row](bugs/first_row_with_a_remark_is_dropped_as_units.md) and [refused three headers](bugs/header_below_an_ordinary_comment_is_refused.md) that the first had read: more general rules also reach further than was meant.
The reader is no shorter for this, and `table_words.cpp` still has units, joining words, names of a time of day, marks of a missing value, labels such as `Columns:`, and totals.

## The line below the header
A line of units and a first row without values differ only by their words. Five rules in a row each guessed one way for the words that they did not know, and each was mended by guessing the other way:
[a remark was dropped](bugs/first_row_with_a_bracketed_remark_is_dropped.md), or [units became a row](bugs/units_of_one_capital_become_a_row.md). Two files had a part in it, so a line could slip between them.

| Option | Outcome |
|---|---|
| Never skip units without an option | Not built. `km,km/s` has no second reading |
| Judge by spelling: brackets, case, length | The five rules |
| Know units, and doubt all else | Chosen |

`table_units.cpp` gives one of three verdicts. Units need a known unit above numbers or dates; one that is also a flag, such as `m`, needs a second, or a line with no other text. Beside a name such as `ST01`, any needs a second. A row has no text above numbers.
Anything else is refused, and `units=lineN` or `empty_rows=nan` settles it. So the list of units can be incomplete without harm. The option also skips a logger's third line, and pandas's second level.

Wrong guesses: that a line with too few cells could be judged by one word, which dropped `north lost day`. And that an option should name the first row: the refusal would then have to guess which that is.

## What no reader can tell
These are read in the usual way, without a refusal, since the ordinary case looks just the same.

| The file | Is read as |
|---|---|
| 0 above one column of integers, or below a comment | A row, though it may be the name of a Series |
| A first line whose only text is above text or above empty cells, such as `code,` | A row without values |
| Different words above plain numbers, such as `lost,broken` | Their names, and the run [says so](fewer-guesses-about-files.md) |
| A total whose label is in another language, in a column of names | A row |
| A matrix with row numbers that have no cell in the header, between spaces and without quotes | Its names are a title, and the numbers its first column |
| pandas's ` Depth vp`, with only a first capital, above an index that does not start at 0 | Likewise |
| One column of decimal commas, read as `[0..?, 0..?]` without `decimal=comma` | Two columns of integers |
| A matrix whose columns are named by bare numbers, such as years | Those are its first row |
| A comment of as many words as there are columns, with the wanted name among them | The header, unless it reads as a sentence, another line has that name elsewhere, or it starts with a capital and a list of as many words follows |
| A header that reads as a sentence, below such a title that does not | A remark |

## What the seeded test found
`tests/files/test_random_tables.py` writes 3,000 tables, by pandas itself and as people and R do. Its forms of R follow R's manual. It found two mistakes in the first version:
- With tabs, R's row name and one empty cell gave the row the header's width when it was cut at spaces, and the columns moved. Rows that all have one tab more than the header are no longer cut so.
- A title of three words above three columns passed for their names, so pandas's `0 1 2` below it was a row.

A check of the fix then found ordinary tables that it refused: a remark of two words below `# depth vp`, the edge `0,1` below `src,dst`, the header `time in out`, and a last row `max_iter`.
Each rule was narrowed. The seeded test had missed them because its titles and labels came from short lists.

So `test_hard_tables.py` draws titles, remarks and names from the same 50 words, adds legends and rules, and joins files. Its writer knows which tables it has given a second reading, and only those may be refused.
Of the first 4,000, the new reader misread one and needlessly refused 109. Most had one of these causes:
- `1, 2` and `1 | 2` were also cut at their spaces, so any title of two or three words was a rival of the header.
- The titles of a joined file counted as rows that did not fit.
- With `row_names=skip`, the title `Survey 2020` was a named row. A matrix's rows may now be named only by numbers.

The one misreading is the last row of the table above, which the writer no longer makes. Of 28,000 tables, none is now misread, and one is refused although the writer saw no doubt: the legend `# g, km`, whose name is a unit too.

## What R itself wrote
R 4.2 then wrote 56 of its own data sets in seven ways. Each was read by its columns' names, and as a matrix if it was all numbers: 707 readings.
By name none was wrong. As a matrix 61 were, since the seeded test had always put R's row numbers in quotes, and never named a column by a number. Three are left, all of the kind that has bare numbers for names.
Of the 45 that are refused, 15 ask for such names and are told to add `header=line1`. The others are matrices with such names, or with text for their rows' names.

Wrong guess: that an empty file could stand for an array without elements. It is also what a failed export leaves.

## Cost
Two million rows of five columns, four of them read, with the length measured first: 0.69 to 0.70 processor seconds before, and 1.10 to 1.13 after (`copy_array`, three runs each, in turn, on a busy machine).
The second version takes as long as the first, within the noise of a busy machine.
The added part is not shared among processes, since each checks every line.
