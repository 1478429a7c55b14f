# A job's own results

**Problem.** On one machine a directory is cleared for each run from the start, so that run may read what the last one wrote. Five fixes had each added a guess: is the old path gone, are two files alike, is all on a list still there? Each check of one found another case.

**The rule.** A run from the start never mistakes for an input what the same program, with the same `param`s, has left. Other `param`s make another computation, which may well be the next stage.

`launch/own_results.h` keeps a record of each run that replaced an input, padded one, or added to the matches of one of its own patterns. The record outlasts other jobs in the directory.

## Which file is the result?

| Go by | It misses | |
|---|---|---|
| Its place, also after moving with the job's directory | A folder of data that is renamed alone | |
| Its values | A result that the next step of a script has changed again | |
| **Either, for the last run; both, for an earlier one** | | Chosen. Two programs may then take turns at one model, and a mistyped command hides nothing |

## Refuse, or pass over?

A replaced input is gone, so that run is refused. For `glob`, refusing would break a program that writes parts and then gathers them, each time that a shot is added. So the file is left out until it is written again, and the command says so.
At first its place was enough for that too, which [lost data](bugs/glob_passes_over_real_data_that_replaced_an_output.md). Now it must have the job's values, and with others the run is refused.

Some programs mean to find their results: one adds today's input to `total.npy`, if there is one, and another gathers the parts of all days. Leaving those out loses data. We first told them by their use of `exists`, but a `glob` serves as well.
So a pattern that matched nothing else passes over results only if the inputs are the same. With any other, a new job is refused if an earlier input is gone, or one that the program names has changed.

**Not covered.** Without `--job`, or in a new directory, nothing says whose a file is. `--interpret` uses no directory.
