# The checker binds a call from outside

**Problem.** A resident job's driver pasted each parameter's type and default into its own text. So it repeated the checker's rules of scope, conversion and borders on the syntax, and guessed
that a default has effects if it holds a `(`. That gave nine bugs, four of them caused by a fix, and the last was a silent wrong value.

| Option | Verdict |
|---|---|
| Let a caller omit only constant defaults | The least code, but it breaks the manual's "a default means what it does in the program's own call" |
| Compile a call for each set of omitted arguments | Exact, but a solver with six options would be compiled 64 times |
| Branch inside the checker, at each default that cannot be copied | A mistake in one branch, such as two names for an `inout` array, is found by a pass over the whole program, and would bar the other branches too. Not built |
| **The checker binds, and reports which defaults cannot be copied** | Chosen |

`check/outside_call.cpp` walks the parameters with the same `Binder` as any call. It reads an argument if there is one, and otherwise copies what the binder makes of the default. A copy will not do if
the parameter is `inout`, if the default has another border or `sparse` mark than the type, or if `changes_of` the later defaults touches it. The checker then marks the argument as needed, and the driver
checks again with a variant that leaves it out. Variants are found in rounds, because leaving one out can give a later default (`b = a`) a border.

The same test covers scalars, which the old driver had not thought of. Arguments are now read before any default is computed, unless their types use other parameters, so a refused call has no effects.
