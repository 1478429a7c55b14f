# Adjoints and gradients are derived

**The problem.** Every change of physics or misfit needed an adjoint by hand, and a wrong one could pass for convergence. [The folder's README](../src/front/check/derive/README.md) has the words that are used here.

## Choices
None of the other options was built, so they have reasons and no numbers.

| Question | Options | Chosen |
|---|---|---|
| Where | In the syntax; in the compiler's IR; or on the checked tree | The checked tree, when the derived function is instantiated. Types, borders and fields are resolved there, and the interpreter, saves and `explain` needed no change |
| `adjoint` | Rules of its own; or the gradient's backward code | The backward code, once `linearity` shows that it reads no value of the argument. So there is one set of rules |
| Old values | A tape of every operation; single assignment; or a copy where a needed name is overwritten | The copy. Straight code keeps nothing that a person would not |
| Branches | Keep their insides; or run them again | Run again, on copies. Nothing is declared for a side that was not taken |
| Loops | Keep all; Griewank's scheme for single trips; or for segments, with a tape in each | Segments. A trip's backward code reads far less than the loop's state (in waves, one Laplacian against all the fields), so a tape is cheaper than snapshots |
| A shifted read | A scatter; or a stencil, with the border's share folded back | The stencil, which fuses as a hand-written one does |
| Reductions | A rule for each of the library's; or from their own steps | From their steps: those that pick, those that add, and any other by pairs. The compiler still knows none by name |
| `sum` over an `each` | Forward over all members and then back; or each member forward and back at once | At once where the seed is known, so no shot is run for a third time |

## Speed and memory
Four processes on one machine, solving time without compiling. Derived and hand-written ran in turn, three times, while the machine was heavily loaded. Memory is a process's peak. The targets were 1.3 and 1.5.

| | Time over hand-written | Memory | Gradients |
|---|---|---|---|
| Viscoacoustic, 8 shots of 1,000 steps | 1.09, 1.14, 0.92 | 81 MB for 481, as the hand-written one keeps every step | Equal to 1e-15 |
| 3-D acoustic, 128³, `f32` | 1.05, 0.87, 1.09 | 131 MB for 128 | The same six digits of a directional derivative |

In a quieter moment the first took 0.90 s, and JAX on the same four cores 2.59, with gradients equal to 4e-14. That was one run of each. Compiling takes about 15 s, where the hand-written program takes 11.

Single runs of programs that it was not tuned to:

| | Derived | Beside |
|---|---|---|
| LSQR with a sparse matrix | 0.45 s | 0.46 by hand; the plans are equal |
| 2-D elastic waves, 400² | 2.29 s, 89 MB | 1.53 s and 399 MB by hand, keeping every step. **So 1.5: recomputing costs a forward run** |
| Rays through a table, in a function for each element | 0.28 s | 0.046 for the forward code alone |
| A user's soft maximum of 2 million | 0.56 s, 442 MB | 0.007 for the forward code alone. **The worst case** |

**After a kill.** The 3-D gradient, at 48³ on two simulated machines, had a worker killed twice, and resumed at iterations 88 and 156 of 210. Its gradient had the calm run's bytes. So had the viscoacoustic one, with four shots of 20,000 steps on a made-up survey of 90 by 60, and two kills inside members.

## A general reduction by two scans: it lost
By the laws, a result is `finalize(before, element, after)` for any element. With the two states held, the sum of that over the elements has the whole gradient, so two scans and one pass can replace the log n rounds of pairs.
[It was built](patches/gradient-between-states.patch), and gave the right gradients. For the soft maximum of 2 million, in processor time on one process (single runs on a loaded machine):

| | Seconds a gradient | Memory |
|---|--:|--:|
| The forward code alone | about 0.012 | 28 MB |
| Pairs, as now | 0.80 | 534 MB |
| Two scans, with the element's function written out as a formula | 1.3 | 139 MB |
| Two scans, and that function's pullback | 0.87 | 139 MB |

The wrong guess was that the rounds cost the time. The forward code runs in eight lanes, and a scan cannot, so the two scans alone take 14 forward runs. The rest is the derivative of `combine`.
As a formula, `max` split it into four stores, and each computed the exponentials again. The pullback was not profiled. Pairs would also have had to stay, for adjoints and for active parameters.

## Wrong guesses
- That the tape's length could be chosen from counts of arrays. A recursive filter has a small state and a long trip: sized by bytes at run time, it went from 278 MB to 80.
- That the compiler would store what is derived as it does a person's arrays. It took snapshots and adjoints, which are stored to in parts, for sparse. They are now declared dense.
- That a loop with snapshots could be a private one. That copied the snapshots.
- That central differences settle for any smooth function. One random function was chaotic; the referee now judges only differences that have converged.

The referee (`tests/derivatives`) ran 400 linear and 700 smooth functions in the interpreter, and 38 compiled. During the work it found adjoints of outer scratch arrays that were never declared, and a copy that was forwarded by a stale id.

## What to do next
- A reduction that neither picks nor adds still takes about 70 forward runs. First make the pullback of a function of scalars free of branches and of repeated work, so that it runs in lanes. Then try pairs and the scans again.
- The adjoint of a sparse matrix *that depends on the argument* is dense. It should have the matrix's pattern.
- Trilinear sampling gives eight scatters, which could be one.
- The referee has no `f32` and no complex numbers; only hand-made tests do.
- `explain` shows the derived steps and arrays under the forward lines, but nothing prints them as source.
