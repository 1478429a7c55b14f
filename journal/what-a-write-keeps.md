# What a write keeps of the file that it replaces

## The problem
Only HDF5 outputs looked at the old file. A search found four ways to lose data with status 0, and five false statements in what was written.

## The rule
A write keeps all else that the file held, and states nothing false. If it cannot, it is refused.

## The options
None but the chosen ones was built, so there are no figures.

| Question | Options | Choice |
|---|---|---|
| An archive from `numpy.savez` | Merge, as for HDF5; or refuse | Refuse. Merging needs dense members, names in the list of writes, and a hash for each member. That is a new output format |
| Who keeps SEG-Y's headers? | The publisher, which always sees the old file; or the first worker | The worker. The staged file is then the published one, so its hash and reading back need no change. The publisher refuses if the workers could not see the old file |
| A table's other columns | Keep them row by row; or refuse | Refuse, since nothing says that the rows are still the same picks. Only if the job has read the file: a rerun with fewer fields must be able to replace its own old output |
| Does an integer outside NetCDF's valid range mean "missing"? | Always; never; or by the old cell | By the old cell. "Always" hides new values, and "never" turns gaps into data |

## What was read
At first the job noted only what followed each path's colon. At a write, the guard opened the old file again and guessed, from the array that was being *written*, what had been read. It had a branch for each format.
Checks of that fix found four losses and three false refusals, and each repair of one made another.

| Option | |
|---|---|
| More cases | Tried twice, and undone once |
| Keep what was not read, by merging the part into the old file | Not built. It needs the array's origin, since nothing else says where a written window belongs |
| **The reader reports an `Intake`** | Chosen. It holds the dataset that was really found, the whole shape, the declared type and the names of all fields |

The job, each member and the interpreter put intakes into their [table of writes](one-table-of-writes.md), and a checkpoint holds them. One function judges a write by them, and needs no file. Only a table's columns are still judged from its text, which is being copied anyway.

A filter's rows count as read only if one reading took them all. [Adding up the counts of several filters](bugs/two_columns_by_one_filter_pass_for_all_rows.md) was tried, and lost data.

A dataset that is read through an external link is entered under its own file. The sources of a virtual dataset are not.

`tests/files/test_random_updates.py` makes histories of readings and writes, and demands a refusal exactly where something would be lost. Eight of its nine cases fail on the first guard.

## Where it is checked
`files/old_contents.h` is called before the work for paths that the top level spells out, by each draft, and by the publisher.

## What went wrong
A worker now opens the old file while a publisher may replace it, which on NFS makes the handle stale. An existing test caught that. The look is repeated, and is left out for a file that the job itself has put there.

A merge first makes room for a dataset, and may fill it later. That destroyed the old integers before they could be compared, so integers now bring their values to both steps.
