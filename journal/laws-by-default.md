# A reduction's laws are tried before every job

**The problem.** A running mean whose `combine` was `(m + right.m) / 2` gave 167,671 on one process and 212,915 on three, for 332,834, with status 0. `tessel check --laws` found it, but only when asked.
That command could not simply be turned on. It took up to 10 s, and it faults reductions that are right for their inputs: the count of zero crossings in `bench/everyday` uses 0 to mark an empty part, and its data has no zeros.

## Options
| Design | False refusals | Misses | Other costs | |
|---|---|---|---|---|
| Made-up elements only | Every precondition | Few | | Kept as the first stage, and as `--laws` |
| Refuse only if every *family* of made-up elements fails | Preconditions outside the families, such as unit length | Ties, signs | | Kept as the last resort |
| Run the interpreter until it reaches the reduction | | | It reaches only small jobs, at about a million elements a second | Not built |
| A sample and a trial inside the compiled job | None | A rare case that the sample lacks | The refusal comes hours into the job. A statement before each use ends fusion and shared rounds, and a wider state ends vectors, in exactly the lawful programs. On one process `combine` may never run | Not built |
| Run a doubtful `commutative` in order | None | | Only that law; `tessel export` would have to reach the same verdict | Not built |
| **A lazy rehearsal** before the job | None where it reaches | A rare case that the sample lacks | None to the job: the plan and the bits are as before | Built |

`front/interpret/laws.h` has the table by which the three kinds of evidence decide. At first, real elements were computed only for a reduction that some made-up family had faulted. [A second trial](trying-the-rules.md#the-laws-again) ended that.

**The rehearsal** notes each parallel statement with the values in sight, and computes an element when it is asked for. Eight stretches of 128 elements from a 100,000 × 100,000 grid, after three smoothing steps, take under 0.2 s.
Whatever it cannot afford is unknown, and so is all that the statement could have changed. It never guesses a value, since a refusal rests on it.

**Rounding.** No tolerance is right for both a variance that cancels and elements of 1e-20. So a difference is computed again 24 times, with each step rounding up or down at random, and is excused if that moves the results a sixteenth as far.
This also excuses a `bool` or a place that rounding chose. Perturbing the inputs would have destroyed ties and zeros. Made-up numbers have few bits, so most sums are exact, and the processor's flag then saves the repeats.

**Work is counted, not timed,** so that a loaded machine reaches the same verdict. The verdict is cached by program, parameters and the stamps of the inputs that were read.

## Planted faults
Each `combine` in `examples/`, `bench/everyday` and two outside programs was changed in one place (an operator, `min` for `max`, a dropped `right.`, a dropped guard), each identity was emptied, and each `noncommutative` made `commutative`.

The checker was improved on these same mutants, so expect more misses on new ones. The three versions of the main job were given no inputs, so they stand for a job whose elements cannot be had.

| | Mutants that compile | Refused on the job's own elements | On made-up ones | Run with a warning | Run |
|---|--:|--:|--:|--:|--:|
| First version | 357 | 175 | 142 | 15 | 25 |
| Now | 410 | 196 | 186 | 3 | 25 |

Of those 25, 22 are still lawful by our reading (an emptied identity only adds a zero to the elements), two end in a subscript's error when they run, and **one is a miss**: a longest dry spell whose `combine` spoils a count that matters only
when three parts in a row are all dry. The three warnings are faults that need ties or infinities.

No reduction in the repository or in the outside programs is refused. One, in `bench/reductions.tsl`, drew a warning, rightly: it broke ties in `combine` alone, and was mended. No test relied on a lawless reduction; those that watch the order use hashes, which are lawful.
For the 57 programs that declare one, the check takes a median of 0.04 s of processor time, 0.14 s for the main job and 0.21 s at worst. Once cached it takes under a millisecond. An independent trial of 58 runs found no false refusal, and two misses, which are among the wrong guesses.

## Wrong guesses
- *The shortest trials first, for a small counter-example.* A 16 × 16 covariance gets ten trials in all, and with one element on each side most of its faults do not show. A third of the families now start longer, and the job's own elements are tried in the shapes that failed on made-up ones.
- *A family of mostly false flags.* It passed nine faulty `longest_run`s, as if "few trues" were a precondition. Each trial now draws its own share.
- *The usual tolerance on real elements.* Propagators of thin layers commute to 1e-10, and a million of them do not. If no family keeps the laws, real elements get no tolerance beyond what rounding explains.
- *Any stretch of real elements is as good as another.* By key, most had one element. They are now drawn by their length.
- *Made-up elements need no NaN or infinity.* A count of unreached cells was never exercised. One family now has the numbers that `accumulate` looks out for.
- *Results within 1e-9 of the elements' scale are equal.* A total of `1e-30 * x` passed with any `combine`. That floor now also follows the size of the reduction's ordinary results.
- *A family that has kept the laws shows a precondition.* It may only have had no trial of over a hundred elements. Each breach is now repeated, in its shape, on the other families.
- *The overflow flag means that a product has overflowed.* `pow` raises it for a NaN, which excused a skewness that divided 0 by 0. The state must now hold an infinity too, and an overflow on combining with the identity is no excuse.
- *Ruling out rounding can be paid from the same budget.* For slow steps it never could, so no breach was confirmed. It may overdraw.
- *An instance that gives its state can be tried like any other.* States may differ where results do not, as with a shifted mean. It is tried as the instance that it was derived from.

## What is left
- A fault that shows only on some inputs (ties, say), in a reduction whose elements cannot be had, gets a warning and runs. The trial inside the job would close that.
- A precondition that no family meets, on elements that cannot be had, is refused unless the program's own statements establish it. The message says to `assert` it.
- A long job is sampled, so a precondition that holds at first and fails in a later trip may go unseen.
- Reductions that call an extern function are tried only by `--laws`: the library may be on the nodes alone, and may crash on made-up arguments.

## An older reproducer that the check breaks

The control of `state_field_hides_the_elements_index` is a minimum with its place that says `commutative`, but gives a tie to whichever element comes first. It is now refused, rightly.
`tests/diagnostics/second_readings.tsl` has the refusal of a field called `index`.
