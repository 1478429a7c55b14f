# A folder of real data

## The problem
The noise workflow reads a file for each station and day. One missing file ended it, every file had to have one length, and stations had to be numbers.

## What a list is
Every value is plain bytes of a fixed size, which is why the frame can be saved, and copied to the members of an `each`. Only the last of these was built.

| Option | |
|---|---|
| A distributed array of strings | 512 bytes for each name, so 51 MB for 100,000 files, and a copy of that on every worker in an `each` |
| A number, for a heap of lists | The heap must be saved, collected, and sent to members and back |
| A recipe: the verb, its text, and how many writes there had been | It is a string to all the rest of Tessel. Each worker keeps the last few hundred lists, and makes any other again |

So one step, `Ask`, serves `glob`, `exists`, `lines`, `split`, text with values, `size` and subscripts.

## The same after a recovery
A changed input refuses the job. That rule would be wrong for an archive that gains a file each night, so the names themselves are kept, as a `job::Input`. Inputs already reach the checkpoint, the job's directory and the submitter before any line that rests on them.

Wrong guess: that it was enough for the submitter to remember its own answers. Machines that share the inputs but not the job's directory never ask it. Losing rank 0 before the first save then ended in a refusal, which a test showed.
So a new rank 0 asks the submitter once for what it has heard.

That left two holes. The news went out with the node's next tick, so a machine that died before then took it along. The test failed once for that, and we first weakened it and the manual, which was wrong.
And if the submitter was away, the new rank 0 looked again, and the job was refused when the submitter came back. Now a rank 0 that has only a copy of the job's directory tells the submitter before the program uses the list, and waits for it both times.
That is one round trip for each new pattern, on a connection that is kept. A sign in the directory tells the original from a copy, so a job with a shared directory asks nobody.

## The job's own files
When an output is published depends on the saves, so the folder cannot say whether the job has written a file. The list of writes does, and a recipe holds their count, so that `for f in glob("*") { write ... }` ends.
In an `each`, whether a member would find an earlier member's file depends on timing. That is an error either way, as reading it is. The first version also blamed a member for its own file.

## Measured
The noise workflow, with 960 files, on 2 cores of a very busy machine, four runs each: 3.4-5.8 s as it was, 5.1-6.7 s with an `exists` for each file, and 4.9-9.3 s with `each` for the days too.
The load varied more than that. With one station-day missing, both agree with SciPy to 1.4e-7.
