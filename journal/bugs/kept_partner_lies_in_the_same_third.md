# A kept partner lay in the same third of the machines

**Found by.** `tessel-simulator interim 2289`, at 2b5e8cc6.

**Showed.** With six holders among ten machines, the loss of three neighbours took both copies of a tile, and the job paused.

**Cause.** A pair counted as exposed if it was less than 10/3 places apart. The holders were neighbours, so even their best pairs, 3 apart, all counted. Keeping the old partners then seemed no worse, although some were 2 apart.

**Fix.** A pair that three whole machines can cover now outweighs all that fall short only by a fraction (`protocol/failure_domains.cpp`).

**Test.** `NoWishPutsBothCopiesInOneThirdWhereEveryPairFallsShortByAFraction` in `tests/unit/simulator/seating_test.cpp`.

**A second case,** `tessel-simulator uneven 10000000189`: a third of the machines were slow, and were left out of the line on which the distance was measured. They now count (`SuspectsCountInTheLineOfWhichAThirdMayBeLost`).
No slow machine is seated for the distance's sake, so the healthy ones must span two thirds of the line.
