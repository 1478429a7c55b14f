# Trying the rules that replaced the guesses

Most earlier fixes had made new bugs, so each rule was tried on the real programs by a model that had not written it. Most trials took five to fifteen minutes, which is less than the half hour that was asked for. [The last](#all-five-for-forty-minutes) took longer.

| Rule | Tried | Found |
|---|---|---|
| [`glob` lists only inputs](glob-lists-only-inputs.md) | 23 layouts of patterns, links, bindings, members and computed paths, each run twice, interpreted and compiled | No wrong value. With a link that leads to the outputs only once they exist, or lies in the middle of a pattern, the first run is right and the second is refused |
| [A job only moves forward](only-forward.md) | [One machine against two](one-machine-against-two.md), and 15 stories with tunables | No wrong value. Two differences of status were mended, and two are documented |
| [One field or all](one-field-or-all.md) | 889 generic functions | Five ways to get the total of all fields without a `let`. Two are closed, and three are named totals, which the manual defines |
| [Laws by default](laws-by-default.md) | 17 lawful and 12 faulty reductions, on an input and on a solver's result | No false refusal. Two faults were missed, and both are now found: one in numbers near 1e-30, and one that shows only after 100 elements |
| [Hashes](checking-memory.md) | A bit flipped in every copy of a value in one worker, in 10 programs, without a job, with one, and on two machines | All 30 were noticed. Nine recovered, 20 ended with 75 and were right when run again, and an `each` on two machines ended with 74 |
| [Tables](fewer-guesses-about-files.md) | 51 tables | `1.250` was still read beside `1 234,5`, `,5` and a typographic minus; mended. An empty first line above a single column is no row, as the manual now says |
| [The fastest network](../docs/operating.md#network) | A chosen network that goes down, reaches only the submitter, or has a wrong MTU | A regression: the job paused, although the default route was sound. Mended, and eight more cases held |
| Look-ups of rows, early faces, updates in place, `cgls`, shared keys | 58, 36 and 70 random programs; 400 problems; 8 bad sets of keys | No wrong value or false convergence. `gradient_test` passed a zero gradient when a constant swamped the value; it now gives NaN |
| [Kept states](kept-states.md) | 31 programs, with a reduction whose order shows | No wrong value. A file does not record its reduction, as the manual now says |

## A record means its fields, or is refused: a second trial

Another model read the checker for ways past the rule, and then tried them. It took two spells, of about 12 and 5 minutes by the clock, which is less than the half hour that was asked for. The second attacked the fixes of the first.
There were 307 generic functions, each on four shapes of record and against the same function on each field. They used the library's quantiles, transforms, kept states and solvers.
One program gave all seven solvers and both tests a record with two ranks, two borders and a number.

| Found | Example | Now |
|---|---|---|
| A column's mean, by a slice, covered all the fields | `let centre = mean[R, j](x)` | Refused: a slice or a plain range does not take a dimension |
| A helper without types hid a total, also through a solver | `fn centre(v) = mean(v)` and `x - centre(x)` | Refused: a shape remembers that a user's generic function passed it on |
| That fix forgot a closure's result | `fn get() = x` and `centred(get())` | Refused |
| A total in a prefix | `[0..size(R) div 2] y = 0` | Refused |
| A total as a function's array result | `fn filled<Q>(a: [Q] f64) -> [Q] f64 = mean(a)` | Refused |
| `lsmr_many` refused a record for `x` | | Mended |
| `lbfgs` refused a record whose fields have borders, as the manual's `Model` has | | Mended |

The other differences were totals as the manual defines them: named by `let` or `region`, passed as an argument, or deciding an `if` or a loop. A named total under a mask, or over a part such as `shrink(S, 1)`, is one too.
Two refusals are needless but safe, and stay: `norm([x[i], z[i]])` at one field, and a local function with a parameter over the outer function's `R`.

## The laws again

A second model read the check's code for ways to break it, and wrote 23 faulty and 14 lawful programs for those. It also started the 61 programs with a reduction that the repository and the outside sets hold; none is refused or warned of.
**Twelve faulty reductions ran without a word, and three lawful ones were refused.**

| Found | Cause | Cure |
|---|---|---|
| A `combine` that is wrong only for a NaN, a date, or a sample over the clipping level (5) | The job's elements were tried only after a made-up one had failed | They always are. Made-up numbers also fall on both sides of each threshold, be it a literal, a parameter or a `let` |
| A smoothing factor hid a fault (3), and a starting value made one up (1) | A parameter that came through a function was taken as 1, and only the first use's was tried | Up to four sets of the rehearsal's parameters replace it, even if no element can be had |
| The very `average` that began all this ran, in a key, a subscript or a region, or under a tunable (4) | "All elements were seen, and there were none" was the default, and the rehearsal did not look there | It looks everywhere, never claims that of a program with a tunable, and does not count elements that it could not try |
| Unit phasors and direction cosines from a solver's result were refused (2) | No family has that precondition, and the elements cannot be had | A last rehearsal makes up only what it cannot compute, so `exp(1i * x)` keeps its length. Such a reduction runs, with a warning |

Then some 60 lawful reductions from the repository each took 11 hard inputs: dates, 1e-160, 1e150, constants, signed zeros, heavy tails, NaN and infinity. That showed a mistake in the first cure. Three running sums were refused because
an infinite element gave `inf` in one grouping and NaN in another, which is now excused. The count of crossings is refused on data with zeros, rightly.

Last, 195 mutants of their `combine`s ran on an input and on a solver's result. Of the 390 runs, 342 were refused and 17 warned of. In 28 `tessel check --laws` finds no fault either; two end in a subscript's error when they run, and one is right for its input.

All this took 17 minutes by the clock, fixes included, which is less than the half hour that was asked for. Two cases remain. Elements that keep a precondition in the first trips and break it in the third are missed, since the rehearsal passes over that trip.
And a resident job has no stand-ins, so there the phasors are still refused until an `assert` states their length.

## `glob` lists only inputs: a second trial

A model that had not written the rule read its code and tried it for about 12 minutes, spread over 20 by the clock. That is less than the half hour that was asked for.

| Tried | Result |
|---|---|
| 31 layouts of patterns, links, folders and members, each run twice: interpreted, compiled, with `--job`, and on two machines | Finds 2, 4 and 5 |
| `examples/shots.tsl` into four kinds of result folder, and a program that gathers them | Find 1 |
| A program that numbers its results, after obeying the refusal | Find 3 |
| A noise correlation of 120 days that lists them, skips missing stations and numbers its results: 8 jobs with 5 kills each, and 2 that were stopped while files arrived | The bytes and log of an undisturbed run. A job that was killed before its first restart point starts afresh, and so sees a day that came meanwhile |
| Three resident jobs that look and write in turn | All right |

Each find had status 0:

1. After `--job run2 --output run2`, `glob("run*/model.npy")` left that run out, since a wildcard passed over a job's directory and all below it.
2. A user's empty folder vanished from `glob` and `exists` while it held a staged write, so `--job` changed a result. After a failed job had left `unpublished-*` there, it vanished for good.
3. The refusal says to give another `--output`. A program that numbers its results by `glob` or `exists` then found none, and overwrote the day before's.
4. A program wrote three parts under `--output` and gathered them by `glob`. With one stale part in `--input`, it summed one part. Only an empty list was refused.
5. A matched HDF5 file had an external link to the output, and three runs gave 2, 4 and 8.

An output also replaces a file that arrived after `exists` had missed it, as any output would.

## A job only moves forward, again
A second model read the code and tried it from 04:55 to 05:21 by the clock. Of those 26 minutes about half went into other work, while the campaigns ran. 21bc8cf0 was tried too.

| Tried | Found |
|---|---|
| 136 lives of seven programs (the main job, multigrid, a Metropolis chain, LSQR, L-BFGS over `each`, members that write, nested loops), on one machine and on two. Limits were raised in steps, under kills of everything, of a worker or of the submitter, stops, and changes of `-n` | Nothing: each log and file was that of a fresh run, and no file vanished |
| 38 stories, each on one machine and on two: outputs, logs and inputs removed, edited or restored; projects moved and copied; bad and respelled values; options added; two commands at once | A change that comes with `--profile`, `--pieces` or `--no-fusion` replaced a job that had not saved, and gave 1100 on one machine against 200 on two. A failed job's change follows its last save, so it gave 1000 against 550. A third end did not name the first end's stray file |
| 60 lives of nine commands each, with changes of a weight under kills and stops, inside long trips and `each` loops | Nothing: no line or file changed, and no trip saw two values |
| After 743abe95, 41 stories in which two machines have saved and one has not | No value differs but after a failure. With `--no-fusion`, another `-n` or a changed input, two machines refuse where one begins a new job |
| Five recoveries while the keeper was frozen, or the keys were open to others | Nothing, but for one `resumed` that was lost with its coordinator |
| A restart point removed after a change | Nothing: the replay made the change at its place |
| A keeper killed after a recovery, with machines that join by themselves | The next keeper has the same address, so it was told the old failure again, as a new one with no resumption. Events are now kept for a client's life, and not for its address |

## The earlier rounds' reproducers

All 445 were run after the rules had landed, and 436 are right. Nine of those needed a second run, because the first had linked the NFS guest's folder where it must be copied. None of the rest shows a wrong value that the manual does not announce.

| Reproducers | Why they no longer hold as written |
|---|---|
| Three | [`glob` lists only inputs](glob-lists-only-inputs.md#reproducers-that-the-rule-breaks) |
| Three | [A job only moves forward](only-forward.md#reproducers-that-the-rule-breaks) |
| `state_field_hides_the_elements_index` | [Its control breaks a law](laws-by-default.md#an-older-reproducer-that-the-check-breaks) |
| `spinning_worker_is_never_replaced` | It allows 15 s after its sleeping control is replaced, which now takes 8 s in place of 120. With a longer wait the spinner is replaced after 136 s, as before. Its replacement is the unit test `Blockage.CountsAProcessThatOnlySpins` |
| `restored_histories_splice_the_log` | It takes any pause for a majority as a failure to set up, on 0.3.0 too. But that pause is the refusal: without that line, its control passes and the spliced job ends with 75 and no spliced line. Its replacement is `test_a_directory_does_not_go_on_from_the_checkpoint_of_another_history` |

Jobs that 0.2.0 and 0.3.0 had stored opened whole, and the 48 programs of 0.3.0's manual held.

## The generators that were rewritten with "one field or all"

A model that had not written that change read it. **It was less strict in two ways, and is now as strict.**

| Question | Finding | Now |
|---|---|---|
| Did the floor for accepted programs fall from 70% to 40%? | Only for the new kind, `generics`, where 50% to 66% are accepted. The older kinds keep 70%, and have 76% or more. But the checker could have refused a fifth of the programs that have one reading, unnoticed | `plain_generics` draws only those, and all must be accepted |
| Is everything that was drawn still drawn? | No. A second record that is reached through a closure had gone from all generators, since it is refused. Only fixed cases would have seen it accepted with a wrong answer | `second_record_in_calls` draws it: refused, or right |
| Do the old generators find a wrong answer? | None in 150 seeds each of `field_indices` and `second_record`, of which 95% are refused. The old `number_fields` cannot run, since its reference is refused | |

## All five, for forty minutes

A model that had written none of the rules gave each a seeded generator with an expectation of its own. The five ran side by side without a break, at low priority on a busy host, and were sharpened as they ran.
So each had over half an hour by the clock, but they shared one tester's attention, and most of that went to the hashes. The build was 7ad0f636 until 13:30, 876da072 until 13:44, and then e7b0391b. The generators were not kept.

| Rule | From, to | Tried | Result |
|---|---|---|---|
| `glob` | 13:19, 14:01 | 3,170 trees with links, hidden and non-ASCII names, and paths known early or late, against Python's `glob` | 2,783 were right twice (226 of them compiled), and 362 were refused by the rule. Five showed find 1. Twenty were the generator's mistakes |
| Only forward | 13:20, 14:01 | 316 lives of up to six commands, in eight programs: changes, kills, stops, failures, removed outputs and changed inputs. Against NumPy, with the changes where `status` puts them | 293 were right (138 on one machine, 155 on two). In 15 a job without a save gave its directory to another input, as documented. Three showed find 6. Five were the generator's mistakes |
| Records | 13:19, 14:01 | 6,070 generic functions with scans, masks, loops, `each`, closures and hidden totals, against NumPy on each field | 4,985 were right (199 compiled). In 666 of them the gradient, if finite, was also checked by differences. Of the refused, 891 had an unnamed total, 90 a tuple over one region, and 104 derived a local function over the outer `R` |
| Laws | 13:19, 14:01 | 2,610 reductions made of up to three of 21 parts, in 12 uses, on 8 kinds of data. Then a mutant in the same file, so that a cached verdict would show | No lawful one was refused or wrong; 93 were warned of. Of 2,539 mutants 2,219 were refused, 282 were right on their data, 37 were wrong with a warning, and one without: find 5 |
| Hashes | 13:19, 14:01 | 1,325 flips, each in a random page that had not changed since an earlier step, in some 30 small programs and (from 13:31) in `tomography`, `wave` and `multigrid`. Against an undisturbed run | 952 changed nothing, 309 ended with 75, 60 recovered and one crashed. Three gave a wrong value with status 0: finds 2, 3 and 4 |

Another 227 flips were aimed at derived data, which was found in memory by its name. Of those 154 ended with 75, 53 recovered, 10 crashed a worker, and 10 changed nothing.
Sixteen of the 18 kinds were thus seen to be noticed. The other two, a copy of looked-up rows and a loop's excerpt, have tests. Only the random pages could find data that has no seal.

| | Found, each with status 0 | Now |
|---|---|---|
| 1 | `?` and `[...]` matched a byte, so `K?LN.npy` left out `KÖLN.npy` | Mended, and then tried for half an hour |
| 2 | The distances of a gather were never hashed if its table swapped its storage | [Mended for up to four buffers](checking-memory.md#two-gaps-that-a-later-trial-found), where 30 of 30 flips were noticed. With five or six, 14 of 20 still gave a wrong value. In sound memory all 50 were right |
| 3 | A constant small array is not hashed | The manual says so |
| 4 | Nor are the finished rows of a history, such as `wave`'s seismogram, since the array changes on every trip | Not mended. It is the limit for arrays that keep changing |
| 5 | A `combine` took its sum modulo 180 where `accumulate` took it modulo 360. The job's 120 elements reached 180 only all together | Not mended: trials are no proof |
| 6 | A finished job on one machine replays in order to take a change. If it is stopped meanwhile, its log is shorter than before until it goes on | Not mended. The lines return, and the change comes at the right place |

The 37 warnings are as the manual says: the elements came after a long loop, from a file that the job wrote, or through a kept state, and the fault does not show on some kind of made-up ones.
The first gather converged to one value everywhere, which hid most flips in it. Find 2 showed as a difference of 3e-12 in one element.
