# Laying a region out again

**Problem.** A region's layout was settled at its first use, for good. Only a matrix that is read could be moved to the front. A bent-ray inversion must use the grid before it has a matrix, so its grid
was cut evenly, the tiles under busy stations displaced their nonzeros, and then served them in every product. At the real size that made an iteration 3.5 times slower.

## Options
| | |
|---|---|
| Move the building of the matrix to the front | It depends on the grid's values |
| Keep the even layout, and displace more cleverly | The owner must still send every crowded cell |
| Let any `Prepare`, or the first product with a new matrix, replace the layout | Fusion moves sums across those steps, and products are under way at them. The bits would depend on fusion |
| **A `Prepare` of its own kind, which is a barrier to every pass** | Chosen (fcab6a6e). Only this was built |

`choose_layouts` puts it before the first product after a store to the matrix, at the last place where no product or reduction is under way, or before a loop that only multiplies.
A barrier in a solver's loop would cost rounds. So it goes only where an inner loop multiplies by the unchanged matrix, which is also what makes many products likely.

## The same decision after a recovery
The first idea was to judge each version of a matrix once. But a recovery forgets what has been judged, and two matrices on one grid would then move it where an undisturbed run did not.
So every run of the step is a pure function of the matrix, the registry and the iteration's number, and the note of the last "no" only saves time.

For the same reason the price cannot count the live arrays, since fusion changes those. It assumes 8 arrays and 100 iterations. Nor can it ask the other live operators. Instead each layout records the nonzeros
of the operator that chose it, and one with under half as many leaves it alone.

## Hysteresis
The busiest tile must gain 15%, by exact counts; a sample's noise was as large as that. Rays that are traced again through the same crowd then move nothing.
We expected the same of a crowd that drifts by one plane a pass, but in tiles 10 planes wide that soon passes 15%, rightly.
A crowd that jumps in every pass would move the grid each time. So after two moves, the next waits for iteration 32, then 64, and so on.

## Result
With 20,000 crowded rays on 32 processes, the busiest receives 94 KB an iteration in either order of statements; before, the wrong order was over twice the right one. `tests/sparse/test_new_layouts.py` holds the bytes equal.
No time was measured, since the machine was busy.

## The first fault test tested nothing
It passed with the barrier removed, and with the count of moves lost in a recovery. It had so many rays that the nonzeros lived with them, and the grid never moved. It now has fewer, and checks that the grid does move.
A second program's crowd jumps in every pass, so that moves have to wait. With it, each of those two faults fails a test.

## Not covered
A matrix that is read after the grid has been used is placed by its `Read`, which a recovery repeats, so it may not move anything. A matrix that is rebuilt in the same loop that multiplies by it has no such step.
Neither has a recursive function. The short side moves only together with the long one.
