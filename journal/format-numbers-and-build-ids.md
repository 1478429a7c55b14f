# Format numbers, and what makes two builds the same

**Problem.** A job's version was the linker's hash of the program, which holds the folder in which it was compiled. So a second build of the very same commit refused the job. Nothing stored had a format number, and a
store whose record could not be decoded counted as a new, empty one.

## The build's id
| Option | Verdict |
|---|---|
| The commit | A change to a manual would strand every job, and an uncommitted edit would strand none |
| `-ffile-prefix-map`, and keep the linker's hash | It would still change with each update of the compiler or a system header |
| A hash of the sources, compiled into `base` | Each edit would relink every unit test |
| **The same hash, in one object that only `tessel` links** | Chosen. A build with nothing to do takes 0.3 s, on a busy machine |

The compiler is left out on purpose: floating point is compiled without contraction, and the plan's own hash is still compared.

The cache of plans keeps the linker's hash. The first design used the sources' hash there too. But a file that is edited during a build gives a program whose stamp is not its code's, and its plans would then be served to
every honest build with that stamp. Kernels are cached by their text, so they are shared as before.

## The format
One number for everything, checked by one function. A number for each kind of file would allow mixtures that nobody tests. In both binary headers it went where 0.1.0 left zeros, and into the checksum's seed so that 0 changes nothing.
So the same code that reads today's header recognises an old one, a flipped bit in the number is damage and not another format, and `src/` has no reader of the old format.

## Jobs of 0.1.0
They hold the linker's hash, which cannot be reproduced. `scripts/resume-0.1.0` builds that commit and tells the linker which hash to write. It takes the user's command, because `job.json` then had neither the launcher nor the
compiler's options. It now has the command itself.

Tried on the main program as 0.1.0 had stopped it at iteration 353: every command of the new build refused it, and no file's size, mode or change time moved. The script then resumed it from 353, and all four outputs had an undisturbed run's hashes.

## Not yet used
Commit 92fc0c3d adds a table of the live variables to each checkpoint, as the ground for exporting one. Nothing reads it yet and its cost was not measured, so it is in the history but not in the tree.
An array whose update [has been put off](deferred-updates.md) or rotated lags at a save, and an export must first bring it up to date.
