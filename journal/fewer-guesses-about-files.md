# Fewer guesses about files

Each of these gave a wrong value with status 0. Most came of a guess, so the cure was to take one away.

## A file's only dataset
`--bind vp=model.h5` read the only dataset, `density`, as `vp`.

| Option | Outcome |
|---|---|
| Say which dataset was taken | Not built. The answer is still wrong |
| Accept a name that differs only in case or group | Not built. It is one more guess, and `T` is not `t` |
| Never take another name | Not built. It refuses GMT's `topo.nc`, whose variable is `z`, although the file's own name says what it holds |
| Only a file that is named after the array lends it its one dataset | Chosen. The comparison of bindings went. The refusal gives the path to write |

## Two formats of one input
With `vp.npy` and `vp.h5` in `--input`, a job took `vp.npy` if its machines had a copy of only that. Rank 0 asked for the submitter's files only if it had none, or only a table.
It now asks whenever the submitter has another copy, which is a question that each input already raised. A check at submission was not built: it would refuse an input that the run never reads, and a finished job beside its own output.

## Tables
| The file | Was | Is |
|---|---|---|
| An empty line in a single column | Skipped, so all later samples moved up | Refused if a row follows, until `empty_rows=` decides. At the end it is still skipped, since most editors leave one |
| `lost,broken` above plain numbers | Skipped as their names | Skipped, and named on the standard error. Refusing would refuse every header |
| `1.250` beside `1.234,5` or `"0,75"` | 1.25 | Refused, until `decimal=` decides |
| `1,5;2,5;3`, updated in place | Written as a column `1,5`, which reads as two | Written in quotes |
| Commas between cells, read with `decimal=comma` | Updated with points, which that path then refused | Updated with commas, in quotes |
| A column `1,5`, with `decimal=comma` | Two columns | One, unless a quote or a comma in the line above shows that commas separate |

`DecimalMarks` weighed every cell as no, weak or sure evidence for each mark, and knew of lists, days and ordinals. It missed both new cases, and a third was listed as beyond any reader.
One rule replaced it: `1.250` is in doubt if any cell looks like `0,5` or `1.234.567`, unless a column that is read has a number like `0.25`.
The price is that a list such as `1,2` now raises the doubt, whatever other unread columns hold. Three cases of `test_table_lines.py` pinned that weighing, and now expect the refusal.

A process names the same skipped lines once, and 20 sets at most, since a job may read a million files. Workers have no way to send a remark to the submitter, so on several machines it goes to a node's log.
Adding one means a new message in the protocol and its simulator, and was left.

Wrong guess: that `decimal=comma` alone makes `1,2` one number. Below `x,y` it is two, as the first test of an update showed.

## A new NetCDF variable
A variable is as long as its unlimited dimension, so a later write to another can pad it. A job that reads it back must foresee that, and could not for a variable that was not in the file yet.

| Option | Outcome |
|---|---|
| Never give an unlimited dimension | Built earlier. Every new variable loses `time` |
| Take the dimension off when it grows | Not built. It needs no foresight, but changes variables that the job never wrote |
| Merge the old variables first | Not built. The result would depend on which writes a save gathers |
| Repeat the choice, from the old file and the shapes of the earlier writes | Chosen. One function makes both choices |

A seeded test writes seven arrays of random names, shapes and types, and compares what the job reads back with what is published. It failed the first version in 2 of 24 seeds, and passes 400 now. The wrong guess was that a merge places only the last writes.
It also holds a place for each dataset where the first was, and that step lengthened a dimension for integers, but not for reals. Now:
- dimensions that Tessel chose are chosen again at each write, so a place that was held leaves no trace;
- in a file that is published as the job goes, that step lengthens the dimension, as the write that it stands for did;
- in a file that waits for the job's end it never does, since the first write's shape is not kept. So only last writes count there: after writing a longer `v`, then `a`, then `v` again, `a` has no `time`, and reads back so.

The chunks of such a variable were one step of time each, which for a series is one number. They now hold up to 65,536.
