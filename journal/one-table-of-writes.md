# One table says whether the program wrote a file

## The problem
The job, its members, `glob` and the interpreter each decided that in their own way. Seven bugs were differences between them.

## The choice
`files::WriteTable` maps a real file and a dataset to the last write. `meant_by` takes a path from both directories, and answers as if every write were in place:

1. That dataset, by any of its names, if the program wrote it.
2. The program's only dataset in that file, if any name will do and neither directory's file has another.
3. The input.

The job and the interpreter have one table each. A member asks its own first, and then the job. The table also has [what each reading left out](what-a-write-keeps.md#what-was-read). A recovery rebuilds it from the lists of writes and readings.

Patterns need folders and first writes rather than datasets and last ones. So `WrittenNames` stays a second index, keyed by the same `entry_of`.

## Options that were not built
| | |
|---|---|
| Read from a merged private copy | Needs no rule at all, but copies the file for each reading |
| Send a member's writes to the job at once | One table in all, but what a member sees would depend on timing |
